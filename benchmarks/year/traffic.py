"""Who asks which question of which hospitals, run by run."""

import random
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from benchmarks.workload import CATEGORY_SHARES
from benchmarks.year.questions import Question, TunedRequest
from riverbend.engine.synthetic import split_row_counts

_RESEARCHER_COUNT = 2000
_HOSPITAL_SET_COUNT = 50_000
_FIRST_NOVEL_RUN_COUNT = 300


class Scenario(NamedTuple):
    """A novel run has new code or parameters."""

    novel_share: float
    seed: int
    day_count: int = 365
    runs_per_day: int = 5000
    hospital_count: int = 40
    row_count: int = 1_200_000_000

    def list_row_counts(self) -> list[int]:
        """Return the size of each hospital."""
        return split_row_counts(self.row_count, self.hospital_count, self.seed)


class Call(NamedTuple):
    """One execute_run. Calls with equal keys are equal runs. Many keys share one question."""

    key: int
    question: Question
    hospitals: list[int]
    researcher: int


def _get_zipf_shares(count: int) -> list[float]:
    weights = 1 / np.arange(1, count + 1)
    return list(weights / weights.sum())


def _list_question_weights(
    requests: Sequence[TunedRequest], generator: np.random.Generator
) -> dict[Question, float]:
    weights = {}
    for category, share in CATEGORY_SHARES.items():
        members = [item for item in requests if item.profile.category == category]
        order = generator.permutation(len(members))
        for index, weight in zip(order, _get_zipf_shares(len(members)), strict=True):
            questions = members[index].questions
            weights |= {item: share * weight / len(questions) for item in questions}
    return weights


def generate_calls(requests: Sequence[TunedRequest], scenario: Scenario) -> Iterator[Call]:
    """A call that is not novel repeats any earlier one, in half of cases with its hospitals."""
    run_count = scenario.day_count * scenario.runs_per_day
    generator = np.random.default_rng(scenario.seed)
    scales = 1 / np.array(scenario.list_row_counts())
    orders = np.argsort(generator.exponential(scales, (_HOSPITAL_SET_COUNT, len(scales))))
    sizes = generator.choice([3, 12, 40], len(orders), p=[0.15, 0.8, 0.05])
    sets = [sorted(order[:size]) for order, size in zip(orders.tolist(), sizes, strict=True)]
    researchers = generator.choice(
        _RESEARCHER_COUNT, run_count, p=_get_zipf_shares(_RESEARCHER_COUNT)
    )
    generator = np.random.default_rng(scenario.seed)
    weights = _list_question_weights(requests, generator)
    questions, shares = list(weights), np.array(list(weights.values()))
    question_indexes = generator.choice(len(questions), run_count, p=shares / shares.sum())
    choices, key_count = random.Random(scenario.seed), 0
    history: list[tuple[int, list[int]]] = []
    for researcher in researchers.tolist():
        key, hospitals = key_count, choices.choice(sets)
        if len(history) < _FIRST_NOVEL_RUN_COUNT or choices.random() < scenario.novel_share:
            key_count += 1
        else:
            key, earlier_hospitals = choices.choice(history)
            hospitals = choices.choice([hospitals, earlier_hospitals])
        history.append((key, hospitals))
        yield Call(key, questions[question_indexes[key]], hospitals, researcher)
