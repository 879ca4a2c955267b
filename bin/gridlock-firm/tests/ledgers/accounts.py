"""What a bookkeeper does in Tryton and in GnuCash. It shares no code with the connectors."""

import datetime
import os
import subprocess
import sys
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path

import gnucash
from gnucash import gnucash_business as business
from proteus import Model, Wizard, config

BAKER = "DE136695976"
MILL = "DE811569869"
ISSUED = datetime.date(2027, 1, 4)
DUE = datetime.date(2099, 1, 1)


def new(model, **values):
    record = Model.get(model)(**values)
    record.save()
    return record


def find(model, *domain):
    return Model.get(model).find(list(domain))


def confirmed(action, *arguments):
    """Says yes to Tryton's warnings, such as that a due date is past."""
    from trytond.exceptions import UserWarning

    try:
        return action(*arguments)
    except UserWarning as warning:
        new("res.user.warning", user=Model.get("res.user")(config.get_config().user), name=warning.name, always=True)
        return confirmed(action, *arguments)


class Baker:
    """Keeps its accounts in Tryton."""

    id = BAKER

    def __init__(self, folder, uri="sqlite://"):
        self.config = folder / "trytond.conf"
        self.file = folder / "baker.sqlite"
        self.connector = ["gridlock.tryton", "-c", self.config, "-d", "baker"]
        self.config.write_text(f"[database]\nuri = {uri}\npath = {folder}\n")
        self.file.touch()
        (folder / "password").write_text("only-for-tests")
        modules = ["account_invoice", "account_payment", "account_statement_sepa", "account_statement_ofx", "account_statement_rule", "gridlock"]
        admin = [Path(sys.executable).with_name("trytond-admin"), "-c", self.config, "-d", "baker", "--email", ""]
        subprocess.run([*admin, "--activate-dependencies", "-u", *modules], check=True, env={**os.environ, "TRYTONPASSFILE": folder / "password"})
        self.connection = config.set_trytond(f"{uri}/baker", config_file=str(self.config))

        from trytond.modules.account.tests import tools
        from trytond.modules.account_invoice.tests.tools import set_fiscalyear_invoice_sequences
        from trytond.modules.company.tests.tools import create_company, get_company
        from trytond.modules.currency.tests.tools import get_currency

        euro = get_currency("EUR")
        create_company(currency=euro)
        company = get_company()
        set_fiscalyear_invoice_sequences(tools.create_fiscalyear(company, (ISSUED.replace(day=1), datetime.date.today() + datetime.timedelta(days=60)))).click("create_period")
        tools.create_chart(company)
        self.accounts = tools.get_accounts(company)
        self.mill = new("party.party", name="Mühle & Söhne <1>")
        new("party.identifier", party=self.mill, type="eu_vat", code=MILL)
        (journal,) = find("account.journal", ("type", "=", "statement"))
        new("account.journal", name="Gridlock", code="GRIDLOCK", type="general", sequence=journal.sequence)

        # The rest is for bank statements.
        cooperative = new("party.party", name="Cooperative")
        account = Model.get("bank.account")(bank=new("bank", party=cooperative), currency=euro)
        account.owners.append(Model.get("party.party")(company.party.id))
        account.numbers.new(type="other", number="GRIDLOCK")
        account.save()
        cash = self.accounts["cash"]
        new("account.statement.journal", name="Gridlock", journal=journal, account=cash, bank_account=account, currency=euro, validation="balance")
        rule = new("account.statement.rule", name="Gridlock", description=r"\| (?P<party>\w+) \| (?P<invoice>[^|]+)$")
        new("account.statement.rule.line", rule=rule, amount="pending")
        (journal,) = find("account.journal", ("type", "=", "cash"))
        self.bank = new("account.invoice.payment.method", name="Bank", journal=journal, debit_account=cash, credit_account=cash)

    def add_the_second_rule_of_aeb6ae80(self):
        (cooperative,) = find("party.party", ("name", "=", "Cooperative"))
        once = new("account.statement.rule", name="Gridlock once", description=r"^(Gridlock\|)?(?P<party>End of Gridlock run \d+)$")
        new("account.statement.rule.line", rule=once, amount="0", party=cooperative)
        new("account.statement.rule.line", rule=once, amount="1")

    def enter(self, cents, bill_number=None, button="post", payee=None, **values):
        """Gives the creditor's number."""
        invoice = Model.get("account.invoice")(type="in" if bill_number else "out")
        invoice.party = self.mill
        invoice.reference = bill_number
        invoice.invoice_date = ISSUED
        invoice.payment_term_date = DUE
        for name, value in values.items():
            setattr(invoice, name, value)
        invoice.alternative_payees.extend(filter(None, [payee]))
        invoice.lines.new(account=self.accounts["expense" if bill_number else "revenue"], quantity=1, unit_price=Decimal(cents) / 100)
        invoice.save()
        confirmed(invoice.click, button)
        return bill_number or invoice.number

    def pay(self, debtor, number, cents):
        invoice = self.invoices()[debtor, number]
        wizard = Wizard("account.invoice.pay", [invoice])
        wizard.form.payment_method = self.bank
        wizard.form.amount = Decimal(cents) / 100
        wizard.execute("choice")
        if wizard.state != "end":
            wizard.form.type = "partial"
            wizard.execute("pay")

    def enter_in_halves(self, cents, bill_number, first, days_apart=30):
        term = Model.get("account.invoice.payment_term")(name="In halves")
        term.lines.new(type="percent", ratio=Decimal("0.5")).relativedeltas.new(days=0)
        term.lines.new(type="remainder").relativedeltas.new(days=days_apart)
        term.save()
        self.enter(cents, bill_number, payment_term=term, payment_term_date=first)

    def enter_an_opening_balance(self, cents):
        move = Model.get("account.move")(journal=find("account.journal", ("type", "=", "expense"))[0], date=ISSUED)
        move.lines.new(account=self.accounts["payable"], party=self.mill, credit=Decimal(cents) / 100)
        move.lines.new(account=self.accounts["expense"], debit=Decimal(cents) / 100)
        move.click("post")

    def add_payables_without_parties(self):
        usual = self.accounts["payable"]
        return new("account.account", name="Suppliers abroad", type=usual.type, company=usual.company, reconcile=True, party_required=False)

    def pay_on_account(self, cents, account_without_parties=None):
        move = Model.get("account.move")(journal=self.bank.journal, date=ISSUED)
        party = None if account_without_parties else self.mill
        move.lines.new(account=account_without_parties or self.accounts["payable"], party=party, debit=Decimal(cents) / 100)
        move.lines.new(account=self.accounts["cash"], credit=Decimal(cents) / 100)
        move.click("post")

    def invoices(self):
        posted = find("account.invoice", ("state", "=", "posted"))
        return {(BAKER, it.reference) if it.type == "in" else (MILL, it.number): it for it in posted}

    def remainders(self):
        return {key: int(100 * it.amount_to_pay) for key, it in self.invoices().items()}

    def debts(self):
        """By the general ledger, for each debtor."""
        self.mill.reload()
        return {BAKER: -int(100 * self.mill.payable), MILL: int(100 * self.mill.receivable)}

    def read_statement(self, file, file_format):
        wizard = Wizard("account.statement.import")
        wizard.form.file_ = file.read_bytes()
        wizard.form.file_format = file_format
        wizard.execute("import_")
        statement = max(find("account.statement", ("state", "=", "draft")), key=lambda it: it.id)
        statement.click("apply_rules")
        return statement

    def import_statement(self, file, file_format):
        """Gives each line's reference, if it has found its invoice."""
        statement = self.read_statement(file, file_format)
        for button in "validate_statement", "post":
            statement.click(button)
        return sorted(line.number for line in statement.lines if line.related_to)


class Mill:
    """Keeps its accounts in GnuCash."""

    id = MILL

    def __init__(self, folder):
        self.file = folder / "mill.gnucash"
        self.connector = ["gridlock.gnucash", self.file]
        with self.open(gnucash.SessionOpenMode.SESSION_NEW_STORE) as book:
            euro = book.get_table().lookup("CURRENCY", "EUR")
            for name in "RECEIVABLE", "PAYABLE", "INCOME", "EXPENSE", "BANK", "Gridlock":
                add_account(book.get_root_account(), name, name if name.isupper() else "BANK")
            for role in business.Customer, business.Vendor:
                role(book, "000001", euro, "Baker").SetNotes("Delivers at five.\nVAT ID: DE 136 695 976")

    @contextmanager
    def open(self, mode=gnucash.SessionOpenMode.SESSION_NORMAL_OPEN):
        # GnuCash names a backup by the second, and two saves may fall in one.
        self.remove_backups()
        session = gnucash.Session(f"xml://{self.file}", mode)
        self.account = session.book.get_root_account().lookup_by_name
        try:
            yield session.book
            session.save()
        finally:
            session.end()

    def backups(self):
        return sorted(self.file.parent.glob(f"{self.file.name}.*.gnucash"))

    def remove_backups(self):
        for backup in self.backups():
            backup.unlink()

    def enter(self, debtor, number, cents):
        with self.open() as book:
            euro = book.get_table().lookup("CURRENCY", "EUR")
            if debtor == BAKER:
                invoice = business.Invoice(book, number, euro, book.CustomerLookupByID("000001"))
                entry = business.Entry(book, invoice)
                entry.SetInvAccount(self.account("INCOME"))
                entry.SetInvPrice(gnucash.GncNumeric(cents, 100))
            else:
                invoice = business.Bill(book, f"own-{number}", euro, book.VendorLookupByID("000001"))
                invoice.SetBillingID(number)
                entry = business.Entry(book, invoice)
                entry.SetBillAccount(self.account("EXPENSE"))
                entry.SetBillPrice(gnucash.GncNumeric(cents, 100))
            entry.SetQuantity(gnucash.GncNumeric(1))
            invoice.PostToAccount(self.account("RECEIVABLE" if debtor == BAKER else "PAYABLE"), ISSUED, DUE, "", True, False)

    def pay(self, debtor, number, cents, account="BANK", memo="", own_number=""):
        with self.open() as book:
            amount = gnucash.GncNumeric(cents if debtor == BAKER else -cents, 100)
            self.invoices(book)[debtor, number].ApplyPayment(None, self.account(account), amount, gnucash.GncNumeric(1), ISSUED, memo, own_number)

    def transfer(self, source, target, cents, date, text=""):
        """As in a register, on no invoice."""
        with self.open() as book:
            payment = gnucash.Transaction(book)
            payment.BeginEdit()
            payment.SetCurrency(self.account("BANK").GetCommodity())
            payment.SetDescription(text)
            payment.SetDate(date.day, date.month, date.year)
            for account, debit in (target, cents), (source, -cents):
                split = gnucash.Split(book)
                split.SetParent(payment)
                split.SetAccount(self.account(account))
                split.SetValue(gnucash.GncNumeric(debit, 100))
                split.SetAmount(gnucash.GncNumeric(debit, 100))
            payment.CommitEdit()

    def invoices(self, book):
        query = gnucash.Query()
        query.search_for("gncInvoice")
        query.set_book(book)
        unpaid = [it for it in (business.Invoice(instance=it) for it in query.run()) if not it.IsPaid()]
        return {(MILL, it.GetBillingID()) if it.GetBillingID() else (BAKER, it.GetID()): it for it in unpaid}

    def remainders(self):
        with self.open() as book:
            return {key: abs(in_cents(it.GetPostedLot().get_balance())) for key, it in self.invoices(book).items()}

    def debts(self):
        with self.open():
            assert in_cents(self.account("Gridlock").GetBalance()) == 0
            return {BAKER: in_cents(self.account("RECEIVABLE").GetBalance()), MILL: -in_cents(self.account("PAYABLE").GetBalance())}


def add_account(parent, name, kind):
    book = parent.get_book()
    account = gnucash.Account(book)
    account.SetName(name)
    account.SetType(getattr(gnucash, f"ACCT_TYPE_{kind}"))
    account.SetCommodity(book.get_table().lookup("CURRENCY", "EUR"))
    parent.append_child(account)
    return account


def in_cents(amount):
    return 100 * amount.num() // amount.denom()
