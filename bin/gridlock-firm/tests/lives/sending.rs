//! How a firm gives its files and its answers to the program, truly or not.

use std::collections::BTreeMap;

use gridlock_client::Line;

use crate::{
    files::{self, SIDES, money},
    ledger::{Claim, Half, Kind, Number},
    office::Folder,
    world::{About, Answers, Export, Exported, Files, Word, World},
};

impl World {
    pub fn send(&mut self, firm: usize, computer: usize) {
        self.firms[firm].wholes_given += 1;
        let word = Word { claims: Vec::new(), whole: Some(self.firms[firm].wholes_given) };
        match self.firms[firm].habit.files {
            Files::List => self.send_list(firm, computer, word),
            _ => self.send_folder(firm, computer, word),
        }
    }

    /// `watch` runs only on the first computer.
    fn is_by_watch(&self, firm: usize, computer: usize) -> bool {
        self.firms[firm].habit.watches && computer == 0
    }

    pub fn export(&self, firm: usize) -> Export {
        let booked = self.firms[firm].booked;
        let row = |half: Half| {
            let debt = &self.debts[half.debt];
            let events = debt.entered(half.role, self.today);
            let open =
                debt.cents - events.iter().map(|it| it.cents).sum::<i64>() - debt.set_off_through(booked);
            let loose = events.iter().filter(|it| it.is_on_account).map(|it| it.cents).sum();
            // What settles an invoice is allocated to it.
            let on_account_cents = if open == 0 || open + loose <= 0 { 0 } else { loose };
            let number = debt.invoice(events).0;
            Exported { half, number, cents: open + on_account_cents, on_account_cents, events: events.len() }
        };
        Export { booked, rows: self.known(firm).into_iter().map(row).collect() }
    }

    /// It may be a copy of an earlier one, lack its credits, or say the wrong run.
    fn send_list(&mut self, firm: usize, computer: usize, mut word: Word) {
        let [is_a_copy, lacks_credits, misstates] = [(); 3].map(|()| self.errs(firm));
        let fresh = self.export(firm);
        let exports = &mut self.firms[firm].exports;
        exports.drain(..exports.len().saturating_sub(20));
        exports.push(fresh);
        let age = if is_a_copy { self.luck.usize(..exports.len()) } else { 0 };
        let export = exports[exports.len() - 1 - age].clone();
        let is_by_watch = self.is_by_watch(firm, computer);
        let says = misstates || !is_by_watch || self.firms[firm].habit.says_booked;
        let said = if misstates { self.luck.u64(..=self.published) } else { export.booked };

        let mut rows = String::new();
        for &half in &self.firms[firm].halves {
            let debt = &self.debts[half.debt];
            let row = export.rows.iter().find(|it| it.half == half);
            let mut stated = 0;
            if let Some(row) = row {
                let loose = format!("AC{}", 7000 + debt.id);
                for (number, cents) in [(row.number.to_string(), row.cents), (loose, -row.on_account_cents)] {
                    if cents > 0 || (cents < 0 && !lacks_credits) {
                        rows += &files::row(debt, half.role, &number, cents);
                        stated += cents;
                    }
                }
                word.claims.extend((0..row.events).map(|event| (half, Claim::Shows(event))));
            }
            word.claims.push((half, debt.claim(stated, said)));
            word.claims.push((half, Claim::Lists(row.filter(|it| it.cents > 0).map(|it| it.number))));
        }
        let has_the_row = says && (is_by_watch || rows.is_empty() || self.chance(0.5));
        self.firms[firm].office.write("open.csv", &files::export(firm, &rows, has_the_row.then_some(said)));
        self.firms[firm].exported_on = self.today;
        let truth = format!("{age} exports old, lacks credits: {lacks_credits}, booked {}", export.booked);
        self.tell(
            About::Firm(firm),
            format!("{} exports: {truth}, says {:?}", files::id(firm), says.then_some(said)),
        );

        let line = match (is_by_watch, has_the_row) {
            (true, _) => "watch --once ./open.csv".into(),
            (false, true) => "send ./open.csv".into(),
            (false, false) => format!("send ./open.csv --booked-through {said}"),
        };
        let report = self.command(firm, computer, &line, word);
        // `watch` reports nothing of a list that it has sent before.
        if self.judges_refunds
            && report.0["is_saved"] == true
            && age == 0
            && !lacks_credits
            && said == export.booked
        {
            self.judge_refunds(firm, report.list("refunds"), says);
        }
    }

    /// Without statements a paid invoice is taken out of it, unless that is forgotten or it comes back.
    fn send_folder(&mut self, firm: usize, computer: usize, mut word: Word) {
        let has_statements = self.firms[firm].habit.files == Files::Bank;
        let mut folder = Folder::new();
        for half @ Half { role, .. } in self.known(firm) {
            let is_forgotten =
                self.errs(firm) && (!self.debts[half.debt].was_removed[role] || self.errs(firm));
            let debt = &self.debts[half.debt];
            let events = debt.entered(role, self.today);
            let payments = Vec::from_iter((0..events.len()).filter(|&it| events[it].kind == Kind::Payment));
            if !has_statements && !payments.is_empty() && !is_forgotten {
                word.claims.extend(payments.into_iter().map(|event| (half, Claim::Shows(event))));
                word.claims.push((half, Claim::Lists(None)));
                self.debts[half.debt].was_removed[role] = true;
                continue;
            }
            let invoice = debt.invoice(events);
            folder.insert(format!("{}.xml", invoice.0), files::invoice(debt, invoice));
            word.claims.push((half, Claim::Lists(Some(invoice.0))));
            if !has_statements && debt.events.iter().any(|it| it.kind == Kind::Payment) {
                word.claims.push((half, Claim::States { is_false: true }));
            }
        }
        let evidence = self.evidence(firm, |_, kind| has_statements || kind != Kind::Payment);
        folder.extend(self.files_of(firm, &evidence));
        word.claims.extend(evidence.into_iter().map(|(half, event)| (half, Claim::Evidence(event))));
        self.firms[firm].office.fill("inbox", folder);
        let verb = if self.is_by_watch(firm, computer) { "watch --once" } else { "send" };
        self.command(firm, computer, &format!("{verb} ./inbox"), word);
    }

    /// Gives new notes and bank entries beside a list. That speaks for the payments from before its own day.
    pub fn add_evidence(&mut self, firm: usize, computer: usize) {
        let mut evidence = self.evidence(firm, |is_in_evidence, _| !is_in_evidence);
        let folder = self.files_of(firm, &evidence);
        if folder.is_empty() {
            return;
        }
        self.firms[firm].office.fill("added", folder);
        evidence.retain(|&(half, event)| {
            let event = &self.debts[half.debt].events[event];
            event.kind != Kind::Payment || event.day >= self.firms[firm].exported_on
        });
        let claims = evidence.into_iter().map(|(half, event)| (half, Claim::Evidence(event))).collect();
        self.command(firm, computer, "send --add ./added", Word { claims, whole: None });
    }

    /// The events that have reached a firm, and are wanted by their kind and by whether its program has their files.
    fn evidence(&self, firm: usize, is_wanted: impl Fn(bool, Kind) -> bool) -> Vec<(Half, usize)> {
        let mut all = Vec::new();
        for &half in &self.firms[firm].halves {
            let events = self.debts[half.debt].entered(half.role, self.today).iter().enumerate();
            let wanted = events.filter(|(_, it)| is_wanted(it.is_in_evidence[half.role], it.kind));
            all.extend(wanted.map(|(event, _)| (half, event)));
        }
        all
    }

    /// A file for each note, and a statement for each day on which entries came.
    fn files_of(&self, firm: usize, evidence: &[(Half, usize)]) -> Folder {
        let mut folder = Folder::new();
        let mut entries = BTreeMap::<i32, String>::new();
        for &(Half { debt, role }, place) in evidence {
            let debt = &self.debts[debt];
            let event = &debt.events[place];
            if event.kind == Kind::Payment {
                *entries.entry(event.entered[role]).or_default() += &files::payment(debt, role, place);
            } else {
                folder.insert(format!("note-{}-{place}.xml", debt.id), files::note(debt, place));
            }
        }
        for &(day, role) in &self.firms[firm].strangers {
            *entries.entry(day).or_default() += &files::strangers_payment(role, day);
        }
        folder.extend(entries.iter().map(|(day, it)| (format!("bank-{day}.xml"), files::statement(it))));
        folder
    }

    /// A person who errs confirms all that waits, at the amounts that are shown.
    pub fn answer(&mut self, firm: usize, computer: usize) {
        let habit = self.firms[firm].habit;
        if habit.answers == Answers::All || self.errs(firm) {
            return self.confirm(firm, computer, "--all");
        }
        let view = self.firms[firm].office.view(computer);
        let believed_cents = |line: &Line| {
            let (role, number) = (line.key.side as usize, Number::parse(&line.invoice.number));
            let debt = &self.debts[number.debt];
            let is_current = debt.invoice(debt.entered(role, self.today)).0 == number;
            if is_current { debt.believed_cents(role, self.today, self.published) } else { 0 }
        };
        let can_be_answered = |line: &&Line| {
            line.held_back.as_ref().is_some_and(|it| it.reason.is_final() || it.reason.is_confirmable())
        };
        let lines =
            Vec::from_iter(view.lines.iter().filter(can_be_answered).map(|it| (it, believed_cents(it))));
        let plain = || lines.iter().filter(|(line, _)| line.is_confirmed_with_all());
        let takes_all = plain().count() > 0 && plain().all(|&(line, cents)| cents == line.left_cents as i64);
        for &(line, cents) in lines.iter().filter(|(line, _)| !(takes_all && line.is_confirmed_with_all())) {
            let (partner, number) = (&line.invoice.counterparty, &line.invoice.number);
            let which = format!(
                "--counterparty {partner} --number {number} --side {}",
                SIDES[line.key.side as usize]
            );
            if cents > 0 {
                self.confirm(firm, computer, &format!("{which} --open {}", money(cents)));
            } else if habit.files != Files::List && !line.is_out() {
                self.command(firm, computer, &format!("withdraw {which}"), Word::default());
            }
        }
        if takes_all {
            self.confirm(firm, computer, "--all");
        }
    }

    /// The person's word is what the command prints as confirmed.
    fn confirm(&mut self, firm: usize, computer: usize, which: &str) {
        let report = self.command(firm, computer, &format!("confirm {which}"), Word::default());
        for confirmed in report.list("confirmed").iter().filter(|_| report.error().is_none()) {
            let number = Number::parse(confirmed["invoice"]["number"].as_str().unwrap());
            let cents = confirmed["open_cents"].as_i64().unwrap();
            let debt = &self.debts[number.debt];
            let half = Half { debt: debt.id, role: usize::from(debt.firms[1] == firm) };
            let confirms = Claim::Confirms { number, is_by_number: which != "--all" };
            for claim in [confirms, debt.claim(cents, self.published)] {
                crate::ledger::take(&mut self.debts, half, claim);
            }
            self.tell(
                About::Debt(number.debt),
                format!("{} confirms {number}: {}", files::id(firm), money(cents)),
            );
        }
    }
}
