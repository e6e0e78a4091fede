"""An adjusted comparison of two groups, computed from the results of its rounds."""

import dataclasses
import functools
import math
from collections.abc import Sequence
from typing import Any

from riverbend.client.fit import Fit, read_rounds
from riverbend.client.result import Result
from riverbend.inference.balance import tabulate_balance, tabulate_group_sizes
from riverbend.inference.cells import ALL_HOSPITALS, HOSPITAL
from riverbend.inference.comparisons import (
    OutcomeTables,
    check_overlap,
    compare_outcomes,
    estimate_hospital_balance,
)
from riverbend.inference.estimates import Estimates
from riverbend.inference.regression import ModelEstimate, estimate_model
from riverbend.inference.rounds import Round
from riverbend.model.design import Design, build_design
from riverbend.views.blocks import Block

_TABLE_NAMES = ("differences", "ratios", "means", "group_sizes", "balance", "propensity")


def read_fit(results: Sequence[Result]) -> Fit:
    """Return the fit, or the comparison, of which results are the rounds."""
    model = results[0].request.draft.statistic.model
    return Comparison(results) if model and model.outcomes else Fit(results)


class Comparison(Fit):
    """The outcomes of the treated and the controls, with overlap weights.

    `table` has the differences, and `effects` the ratios if every outcome is binary. The other
    attributes of a Fit describe the propensity model. Unless is_converged, the tables are empty.
    """

    def __init__(self, results: Sequence[Result]) -> None:
        super().__init__(results)
        self._results, self._design = results, build_design(self.request.draft.statistic)
        rounds, notices = read_rounds(results) if self.is_converged else [], self.table.notices
        tables = compare_outcomes(self._design, rounds, self._estimate, notices)
        self.means, self.differences, self.ratios = tables
        self.group_sizes = tabulate_group_sizes(self._design, rounds)
        self.balance = tabulate_balance(self._design, rounds, notices)
        self.propensity, self.table = self.table, self.differences
        if self.is_converged and not self.propensity.rows:
            notice = "The coefficients have not converged. The outcomes' intervals allow for that."
            self.propensity = dataclasses.replace(self.propensity, notices=[notice, *notices])
        is_binary = len(self.ratios.rows) == len(self.differences.rows)
        self.effects = self.ratios if is_binary else self.differences

    @staticmethod
    def _estimate_model(design: Design, rounds: Sequence[Round]) -> ModelEstimate:
        return check_overlap(design, rounds[-1], estimate_model(design, rounds))

    @property
    def differences_by_hospital(self) -> Estimates:
        """The differences within each hospital, with its own covariates balanced, and in all."""
        return self._tabulate_hospitals("differences", -math.inf)

    @property
    def ratios_by_hospital(self) -> Estimates:
        """The risk ratios within each hospital, with its own covariates balanced, and in all."""
        return self._tabulate_hospitals("ratios", 0)

    @functools.cached_property
    def _hospital_tables(self) -> dict[str, tuple[ModelEstimate, OutcomeTables]]:
        tables = {}
        for name in self.contributors if self.is_converged else ():
            rounds = read_rounds(self._results, [name])
            estimate = estimate_hospital_balance(self._design, rounds)
            tables[name] = estimate, compare_outcomes(self._design, rounds, estimate, [])
        return tables

    def _tabulate_hospitals(self, table_name: str, minimum: float) -> Estimates:
        pooled: Estimates = getattr(self, table_name)
        rows: list[dict[str, Any]] = []
        notices = list(pooled.notices)
        unknown = {"estimate": None, "low": minimum, "high": math.inf, "p_value": None}
        for name, (estimate, tables) in self._hospital_tables.items():
            own_rows = getattr(tables, table_name).rows or [row | unknown for row in pooled.rows]
            rows += ({HOSPITAL: name} | row for row in own_rows)
            if estimate.failure:
                notices.append(f"{name} has no estimate, because {estimate.failure}.")
        rows += ({HOSPITAL: ALL_HOSPITALS} | row for row in pooled.rows)
        keys = [HOSPITAL, *pooled.keys]
        return dataclasses.replace(pooled, keys=keys, rows=rows, notices=notices)

    def to_dict(self) -> dict[str, object]:
        """Return the attributes that are plain values, with the rows of each table."""
        return super().to_dict() | {name: getattr(self, name).rows for name in _TABLE_NAMES}

    def list_blocks(self) -> list[Block]:
        """Return the report that a terminal or a notebook shows."""
        blocks: list[Block] = []
        for table in (self.differences, self.ratios, self.means, self.group_sizes, self.balance):
            blocks += [f"{table.title}:", table.list_blocks()[0]] if table.rows else []
        blocks += [f"Balance: {self.balance.method}"] if self.balance.rows else []
        # Those of the differences are their method and the notices.
        other_blocks = self.differences.list_blocks()[self.is_converged :]
        return [*blocks, *other_blocks, *self.list_remarks()]

    def __repr__(self) -> str:
        values = {row["outcome"]: row["estimate"] for row in self.differences.rows}
        outcome = f"failure={self.failure!r}" if self.failure else f"differences={values}"
        return f"Comparison(id={self.id!r}, {outcome}, excluded={self.excluded!r})"
