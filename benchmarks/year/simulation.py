"""Executes a year's calls one after another, without a network."""

import collections
import contextlib
import datetime
import gc
import itertools
import math
import random
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from benchmarks.year.coverage import NoisedCall
from benchmarks.year.hospitals import Debit, Hospital
from benchmarks.year.questions import SAMPLES_PER_LEVEL, Design, TunedRequest, open_margin_cache
from benchmarks.year.traffic import Call, Scenario, generate_calls
from riverbend.client.accuracy_plans import RefinementPlan
from riverbend.client.affordability import RunPricing
from riverbend.model.epsilon import UNITS_PER_EPSILON
from riverbend.model.request_file import RequestDraft, load_request_draft
from riverbend.protocol.documents import RequestDocument
from riverbend.protocol.schema import load_default_schema
from riverbend.protocol.values import count_max_draws
from riverbend.query.compiler import compile_statistic

REQUEST_EPSILON = UNITS_PER_EPSILON
_DAYS_PER_IMPORT = 92


@dataclass
class Outcome:
    """The counts of one year. A call's probe and refinements are its steps."""

    # Calls by month and by whether they were useful.
    months: collections.Counter[tuple[int, bool]] = field(default_factory=collections.Counter)
    # Calls, and the sum of their charges, by statistic, stop reason and usefulness.
    stops: collections.Counter[tuple[str, str, bool]] = field(default_factory=collections.Counter)
    charges: collections.Counter[tuple[str, str, bool]] = field(default_factory=collections.Counter)
    step_count: int = 0
    # For each call with real noise, NoisedCall.measure_coverage and the key "useful".
    samples: list[dict[str, float]] = field(default_factory=list)
    spent: list[int] = field(default_factory=list)


def build_draft(design: Design) -> RequestDraft:
    """Return a request of a count, with REQUEST_EPSILON."""
    source = {"title": "Price", "purpose": "Price", "datasets": ["hospital/visits"], "epsilon": 1}
    source |= {"sql": "SELECT count(*) FROM visits", "max_rows_per_patient": 1, "max_runs": 1}
    return load_request_draft(source | {"noise": "gaussian", "paced": design.is_paced})


def _build_pricing(design: Design) -> RunPricing:
    """Every request with Gaussian noise has the same price."""
    draft, schema = build_draft(design), load_default_schema()
    release = compile_statistic(draft.statistic, schema).release
    request = RequestDocument(author="rika", draft=draft, release=release, columns_read=())
    return RunPricing("", request, "rika")


class Simulation:
    """The hospitals, and a client that follows the product's RefinementPlan."""

    def __init__(self, design: Design, scenario: Scenario, directory: Path) -> None:
        pricing = _build_pricing(design)
        self.hospitals = [Hospital(pricing) for _ in range(scenario.hospital_count)]
        self.outcome = Outcome()
        self.cache = open_margin_cache(directory)
        self._keeps_draws = design.has_reuse and scenario.novel_share < 1
        self._row_counts = scenario.list_row_counts()
        self._generator = random.Random(f"noise/{scenario.seed}")

    def plan_debits(self, call: Call, epsilon: int) -> list[Debit]:
        """Return the debit of each hospital, or none if the client's check would refuse the run."""
        count = count_max_draws(len(call.question.values), len(call.hospitals))
        debits = [
            self.hospitals[index].plan_debit(call, epsilon, count) for index in call.hospitals
        ]
        return list(filter(None, debits)) if all(debits) else []

    def execute_call(self, call: Call, noised_share: float = 0) -> bool:
        """Return whether the result is useful. noised_share is the chance of real noise."""
        question, request, outcome = call.question, call.question.request, self.outcome
        hospitals = [self.hospitals[index] for index in call.hospitals]
        row_counts = [self._row_counts[index] for index in call.hospitals]
        limits = [hospital.max_epsilon for hospital in hospitals]
        if not request.release.is_gaussian:
            factor = 1 / math.sqrt(request.squared_shares)
            limits = [min(int(limit * factor), REQUEST_EPSILON) for limit in limits]
        generator, noised = self._generator, None
        if generator.random() < noised_share:
            noised = NoisedCall(question, row_counts, generator.getrandbits(64))
        plan = RefinementPlan(request.targets, min(limits) or 1, request.release.is_gaussian)
        precision, total_charge = 0.0, 0
        while not plan.stop_reason and (debits := self.plan_debits(call, plan.epsilon)):
            epsilons = list(map(Hospital.commit_debit, hospitals, itertools.repeat(call), debits))
            if not precision:
                plan.add_stored_draws(epsilons, limits, REQUEST_EPSILON)
            outcome.step_count += 1
            total_charge += sum([charge.epsilon for _, _, charge in debits if charge])
            precision = sum(row_counts) / math.sqrt(sum([item**-2.0 for item in epsilons]))
            if noised:
                margins = noised.execute_step([draws for draws, _, _ in debits])
            else:
                sample_index = generator.randrange(SAMPLES_PER_LEVEL)
                margins = question.get_margins(precision, sample_index, self.cache)
            plan.record_result(epsilons, margins)
        if not self._keeps_draws:
            for hospital in hospitals:
                hospital.draws.clear()
        is_useful = precision >= question.useful_precision
        stop = request.profile.name, plan.stop_reason or "refused", is_useful
        outcome.stops[stop] += 1
        outcome.charges[stop] += total_charge
        if noised and precision:
            outcome.samples.append(noised.measure_coverage() | {"useful": is_useful})
        return is_useful


def simulate_year(
    requests: Sequence[TunedRequest],
    design: Design,
    directory: Path,
    noised_count: int,
    scenario: Scenario,
) -> Outcome:
    """Return the outcome of a scenario in which about noised_count calls have real noise."""
    simulation, calls = Simulation(design, scenario, directory), generate_calls(requests, scenario)
    noised_share = noised_count / (scenario.day_count * scenario.runs_per_day)
    with contextlib.closing(simulation.cache):
        for day_index in range(scenario.day_count):
            for hospital in simulation.hospitals:
                hospital.start_day(day_index)
                if not day_index % _DAYS_PER_IMPORT:
                    hospital.draws.clear()
            # The collector would otherwise traverse the year's calls again and again.
            gc.freeze()
            month = datetime.date.fromordinal(day_index + 1).month
            for call in itertools.islice(calls, scenario.runs_per_day):
                simulation.outcome.months[month, simulation.execute_call(call, noised_share)] += 1
    simulation.outcome.spent = [hospital.budget.spent for hospital in simulation.hospitals]
    return simulation.outcome
