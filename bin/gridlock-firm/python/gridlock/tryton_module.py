"""The Tryton module `gridlock`: an imported statement of setoffs is booked once, and on the right invoices."""

from __future__ import annotations

from typing import Any

from trytond.exceptions import UserError
from trytond.model import ModelView, Workflow
from trytond.pool import Pool, PoolMeta

from .items import plain
from .tryton import JOURNAL, Booked, firm_id_of, run_of


class Statement(metaclass=PoolMeta):  # type: ignore[metaclass]
    __name__ = "account.statement"

    @classmethod
    @ModelView.button  # type: ignore[untyped-decorator]
    @Workflow.transition("validated")  # type: ignore[untyped-decorator]
    def validate_statement(cls, statements: list[Any]) -> None:
        pool = Pool()
        # The connector takes this lock too. SQLite takes its own at the first write, so nothing is decided before that.
        pool.get("account.move").lock()
        cls.write(statements, {})
        for statement in statements:
            for run in set(filter(None, map(run_of, statement.origins))):
                booked = Booked(pool, statement.company.id)
                if booked.is_imported(run):
                    raise UserError(f"Gridlock run {run} is booked already. Cancel this copy of its statement.")
                if booked.is_recorded(run):
                    cause = f"Gridlock run {run} is booked already, as a move for it or a later run in the journal {JOURNAL} says"
                    raise UserError(f"{cause}. Cancel this statement, or that move if it is wrong.")
            super().validate_statement([statement])  # type: ignore[misc]


class RuleLine(metaclass=PoolMeta):  # type: ignore[metaclass]
    __name__ = "account.statement.rule.line"

    def _get_party(self, origin: Any, keywords: dict[str, Any]) -> Any:
        """Several parties may have one id, and Tryton would take the one that it took last."""
        parties = {it.party for it in _invoices(origin, keywords)}
        return parties.pop() if len(parties) == 1 else super()._get_party(origin, keywords)  # type: ignore[misc]


def _invoices(origin: Any, keywords: dict[str, Any]) -> list[Any]:
    if not (run_of(origin) and keywords.get("party") and keywords.get("invoice")):
        return []
    domain = [("rec_name", "=", keywords["invoice"]), ("company", "=", origin.company.id), ("state", "=", "posted")]
    found = Pool().get("account.invoice").search([*domain, ("type", "=", "out" if origin.amount > 0 else "in")])
    return [it for it in found if firm_id_of(it.party) == plain(keywords["party"])]


def register() -> None:
    # Tryton does not start if an installed module lacks a dependency, and the connector needs neither of these.
    Pool.register(Statement, module="gridlock", type_="model", depends=["account_statement"])
    Pool.register(RuleLine, module="gridlock", type_="model", depends=["account_statement_rule"])
