"""What a paper needs of a run or a fit: its figures, its sources and a methods paragraph."""

import base64
import io
from collections.abc import Iterator, Sequence
from decimal import Decimal
from typing import TYPE_CHECKING

from markupsafe import Markup

from riverbend.client.result import Result, compose_epsilons, sum_charges
from riverbend.protocol.version import SOFTWARE_VERSION
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import format_count
from riverbend.views.blocks import Block, Code, Fields, Section
from riverbend.views.charts import Chart, build_chart, build_estimates_chart, list_chart_columns
from riverbend.views.formatting import Table
from riverbend.views.markup import render_blocks, render_element
from riverbend.views.requests import list_declarations
from riverbend.views.results import format_exclusions
from riverbend.views.survival import list_survival_columns
from riverbend.views.svg import CHART_STYLE, render_chart
from riverbend.views.terminal import format_blocks

if TYPE_CHECKING:
    from riverbend.client.fit import Fit

_STYLE = (
    "body { font: 15px/1.5 sans-serif; max-width: 60em; margin: 2em auto } img { max-width: 100% } "
    "td, th { padding: 0.1em 0.7em; text-align: left } .number { text-align: right } "
    "dt { float: left; width: 9em; color: gray } pre { white-space: pre-wrap } "
    ".halves { display: grid; grid-template-columns: 1fr 1fr } figure { margin: 0.5em }"
)


def _compose_draws(steps: Sequence[Result], owner: str) -> Decimal:
    """Return the epsilon of all of owner's draws in steps. A reused draw counts once."""
    draws = {draw.id: draw.epsilon for step in steps for draw in step.draws.get(owner, ())}
    return compose_epsilons(draws.values(), steps[0].request.release.is_gaussian)


class Report:
    """The report of `result` or, if that is a round, of its `fit`.

    methods is a paragraph for a paper. hospitals has a row for each hospital that was asked. Its
    epsilon and charge are the totals of steps: the runs of a relative margin.
    """

    def __init__(
        self, result: Result, fit: "Fit | None" = None, steps: Sequence[Result] = ()
    ) -> None:
        self.result, self.fit = result, fit
        self._answer = answer = fit or result
        self.title = result.request.draft.title
        self._steps = steps = steps or [result]
        epsilons = dict.fromkeys(fit.contributors, fit.spent_epsilon) if fit else result.epsilons
        charges = fit.charges if fit else sum_charges(steps)
        if steps[1:]:
            epsilons = {name: _compose_draws(steps, name) for name in epsilons}
        self.hospitals = []
        for name in sorted([*answer.contributors, *answer.excluded]):
            version = answer.data_versions.get(name)
            self.hospitals.append(
                {
                    "hospital": name,
                    "excluded": answer.excluded.get(name),
                    "epsilon": epsilons.get(name),
                    "charge": charges.get(name),
                    "data_date": version.data_date if version else None,
                    "publication": version.publication_id if version else None,
                }
            )
        self.methods = ""
        if epsilons:
            sentences = [*self._describe_data(), *self._describe_analysis(max(epsilons.values()))]
            self.methods = " ".join(sentences)

    def _describe_data(self) -> list[str]:
        answer, run, draft = self._answer, self.result.run, self.result.request.draft
        sentences = [
            f"On {run.submitted_at.date()} we analyzed the records of "
            f"{format_count(len(answer.contributors), 'hospital')} with Riverbend "
            f"{SOFTWARE_VERSION}, and no record left its hospital."
        ]
        if answer.excluded:
            sentences.append(
                f"Of {len(self.hospitals)} hospitals asked, these did not contribute: "
                f"{format_exclusions(answer.excluded)}."
            )
        dates = sorted(item.data_date for item in answer.data_versions.values() if item.data_date)
        if dates:
            period = dates[0] if dates[0] == dates[-1] else f"between {dates[0]} and {dates[-1]}"
            hospitals = format_count(len(dates), "hospital")
            sentences.append(
                f"The data of {hospitals} were stated to be complete through {period}."
            )
        reference = f", ethics reference {draft.ethics_reference}" if draft.ethics_reference else ""
        return [
            *sentences,
            f"A data owner of each approved the exact code (request {run.request_id}{reference}).",
        ]

    def _describe_analysis(self, epsilon: Decimal) -> list[str]:
        noise = f"Laplace noise for differential privacy with epsilon {epsilon:f}"
        if self.result.request.release.is_gaussian:
            rho = f"{epsilon**2 / 2:.3g}"
            noise = f"Gaussian noise for zero-concentrated differential privacy with rho {rho}"
        rounds = f", in total over {len(self._steps)} runs" if self._steps[1:] else ""
        if self.fit:
            rounds = f", in total over {format_count(len(self.fit.run_ids), 'round')}"
        privacy = f"Each hospital released only sums, with discrete {noise} per patient{rounds}."
        if self.fit:
            model = []
            if self.fit.is_converged:
                size = f"It has about {self.fit.patient_count:,} patients with complete values."
                model = [self.fit.table.method.replace(". ", f". {size} ", 1)]
            return [privacy, *model, *self.fit.table.notices]
        if tables := self.result.estimates:
            notices = dict.fromkeys(notice for table in tables for notice in table.notices)
            return [privacy, *(table.method for table in tables), *notices]
        rows = format_count(self.result.request.draft.statistic.max_rows_per_patient, "row")
        bound = f"A patient contributed at most {rows} to each aggregate."
        return [
            privacy,
            bound,
            self.result.interval_note,
            *self.result.cutoff_notices,
            *self.result.caveats.loss_notices,
        ]

    def list_blocks(self) -> list[Block]:
        """Return everything but the title and the chart."""
        run, statistic = self.result.run, self.result.request.draft.statistic
        fields = {
            "purpose": self.result.request.draft.purpose,
            "author": self.result.request.author,
            "parameters": (self.fit or run).parameters or "none",
            "submitted": run.submitted_at,
        }
        rows = [
            row | {"data_date": row["data_date"] or (None if row["excluded"] else "not stated")}
            for row in self.hospitals
        ]
        return [
            Fields(fields),
            *self._answer.list_blocks(),
            Table(rows, list(rows[0])),
            Section("Methods", [self.methods] if self.methods else []),
            Code("SQL", statistic.sql),
            Section("Declarations", list_declarations(statistic)),
        ]

    def _repr_html_(self) -> str:
        charts = self._render_forest_plot(self.fit) if self.fit else self._render_charts()
        title = render_element("h1", self.title)
        return str(Markup().join([title, *charts, render_blocks(self.list_blocks())]))

    def _list_charts(self) -> Iterator[tuple[str, Chart | None]]:
        """Yield the console's charts of the result, each with its heading."""
        result, curve_names = self.result, list_survival_columns(self.result.release)
        for table in result.estimates:
            yield table.title, build_estimates_chart(table.keys, table.rows, table.style == "curve")
        names = (
            []
            if result.estimates
            else list_chart_columns(result.rows, result.noise_intervals, curve_names)
        )
        for name in names:
            chart = build_chart(name, result.rows, result.noise_intervals, name in curve_names)
            yield " by ".join(filter(None, (chart.column, chart.x_name))), chart

    def _render_charts(self) -> list[Markup]:
        parts = [render_element("style", Markup(CHART_STYLE))]
        for heading, chart in self._list_charts():
            if chart:
                notes = render_element("p", " ".join(chart.notes))
                parts += [render_element("h2", heading), render_chart(chart), notes]
        return parts

    @staticmethod
    def _render_forest_plot(fit: "Fit") -> list[Markup]:
        try:
            fit.plot().savefig(buffer := io.BytesIO(), format="png", dpi=150)
        except (ImportError, InvalidRequestError) as error:
            return [render_element("p", f"There is no chart: {error}.")]
        source = f"data:image/png;base64,{base64.b64encode(buffer.getvalue()).decode()}"
        return [Markup('<img src="{}" alt="A chart of the table">').format(source)]

    def to_dict(self) -> dict[str, object]:
        """Return the report as plain values."""
        result = self.result
        answer: dict[str, object] = {
            "id": result.run.id,
            "rows": result.rows,
            "intervals": result.intervals,
            "noise_intervals": result.noise_intervals,
        }
        answer |= {"estimates": result.estimates} if result.estimates else {}
        fields = {"title": self.title, "hospitals": self.hospitals, "methods": self.methods}
        return {**(self.fit.to_dict() if self.fit else answer), **fields}

    def to_html(self) -> str:
        """Return a self-contained page. Its chart needs the notebook extra."""
        head = f'<meta charset="utf-8">{render_element("title", self.title)}<style>{_STYLE}</style>'
        return f'<!doctype html>\n<html lang="en">{head}{self._repr_html_()}</html>\n'

    def __repr__(self) -> str:
        return format_blocks([self.title, *self.list_blocks()])
