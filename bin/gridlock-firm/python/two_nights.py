"""Two firms over two nights. Usage: python two_nights.py COOP, where `gridlock local --dir COOP` is running."""
import subprocess, sys, time
import gridlock

coop = sys.argv[1]
signers = [f"--key={coop}/server-{i}/identity.key" for i in range(1, 6)]
operators = lambda *args: subprocess.run(["gridlock", "charter", *args, f"--charter={coop}/charter.toml", *signers], check=True)
firms = {name: gridlock.Firm(name) for name in ("BAKER", "MILLER")}
for name, firm in firms.items():
    operators("enrol", "--id", name, "--firm-key", firm.init(f"{coop}/charter.toml", name)["key"])
nights = [[("BAKER", "MILLER", "1", 1000_00), ("MILLER", "BAKER", "2", 600_00)], [("BAKER", "MILLER", "1", 400_00), ("MILLER", "BAKER", "3", 50_00)]]
for booked, debts in enumerate(nights):
    for name, firm in firms.items():
        firm.send([dict(side="payable" if debtor == name else "receivable", counterparty=creditor if debtor == name else debtor,
                        number=number, amount_cents=cents) for debtor, creditor, number, cents in debts], booked_through=booked)
    operators("close")
    while not (new := firms["BAKER"].statements(after=booked)):
        time.sleep(1)
    print(f"Run {new[0]['run']} set off {new[0]['payables']['setoff_cents']} cents.")
