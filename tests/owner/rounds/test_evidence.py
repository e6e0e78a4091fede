"""The steps of the proof in journal/scan-rounds-argument.md, and the accounts that it relies on."""

import math
import random
import statistics

import pytest

from riverbend.owner.compute.rounds import evidence, noise

ORDER, TERMS = noise.RENYI_ORDER, evidence.ACCOUNT_TERMS


def compute_log_moment(shift):
    """Return the charge of an overrun for a shift in scales, times 3 * (ORDER - 1)."""
    return ORDER * shift - math.log1p(ORDER * math.expm1(shift))


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("level", [0, 1, 5])
@pytest.mark.parametrize("stake", [1e-9, 1e-6, 1e-3, 0.01, 0.02, 0.03, noise.MAX_DRAW_EVIDENCE])
def test_charge_covers_the_renyi_divergence_of_a_draw(stake, level, sign):
    shift = sign / (noise.compute_noise_scale(1, stake) * noise.LEVEL_FACTOR**level)
    charge = noise.compute_level_evidence(stake, level)
    assert 0.3 * charge < compute_log_moment(shift) / (3 * (ORDER - 1)) <= charge


@pytest.mark.parametrize("shift", [0.1, -0.1, 0.01])
@pytest.mark.parametrize("max_hazard", [0.01, 1, 5, 400])
def test_likelihood_ratio_less_the_charges_is_a_martingale(shift, max_hazard):
    """A draw's hazard is exponential, and it overruns if that is below max_hazard."""
    factor, step = math.exp(shift), max_hazard / 100_000

    def compute_term(hazard, has_overrun):
        log_ratio = shift * has_overrun - (factor - 1) * hazard
        exponent = ORDER * log_ratio - compute_log_moment(shift) * has_overrun - hazard
        return math.exp(exponent)

    total = sum(compute_term((index + 0.5) * step, True) * step for index in range(100_000))
    assert total + compute_term(max_hazard, False) == pytest.approx(1, abs=1e-5)


def test_draws_have_the_distribution_of_the_proof():
    generator = random.Random(0)
    draws = [noise.draw_overrun(1.0, 0.1, [1.5, 2.3], generator) for _ in range(40_000)]
    wide_share, share = (-math.expm1(-noise.NOISE_SHIFT * math.exp(-n)) for n in (6.5, 5))
    expected = {1: wide_share, 0: (1 - wide_share) * share, None: (1 - wide_share) * (1 - share)}
    for level, probability in expected.items():
        assert statistics.mean(item == level for _, item in draws) == pytest.approx(
            probability, 0.06
        )
    assert {seconds for seconds, level in draws if level is None} == {1.5}


def test_accounts_add_up_to_the_stated_bound():
    total, delta = sum(terms.yearly_evidence for terms in TERMS.values()), 0.8e-5
    epsilon = 3 * total + math.log1p(-1 / ORDER) - math.log(delta * ORDER) / (ORDER - 1)
    assert epsilon < 4.4
    # The limit of release 0.5.
    assert total < 0.97


@pytest.mark.parametrize("name", TERMS)
@pytest.mark.parametrize("seed", range(3))
def test_no_history_spends_more_than_the_log_and_the_year_allow(name, seed):
    generator, totals, charged_evidence, day_count = random.Random(seed), [0.0], 0.0, 0.0
    for _ in range(300):
        # Each leader has its own clock.
        day_count = generator.uniform(-100, 1000)
        account = evidence.EvidenceAccount(
            TERMS[name], lambda d=day_count: d, totals.append, totals[-1]
        )
        stakes = []
        for _ in range(generator.randrange(60)):
            if generator.random() < 0.1:
                account.spend_evidence(charge := account.get_max_stake())
                charged_evidence += charge
            stakes.append(account.quote_stake(generator.choice([1, 5000]), 1.0, math.inf))
            account.open_stake(stakes[-1])
            if len(stakes) == 3:
                level = generator.choice([0, 0, 0, 1, None])
                account.close_stake(stake := stakes.pop(0), level)
                charged_evidence += 0 if level is None else stake.evidence / 4**level
                assert charged_evidence <= totals[-1] + 1e-12
    assert 0.9 < totals[-1] / TERMS[name].yearly_evidence < 1 + 1e-6


def spend_rounds(account, count, overrun_level, run_count=1):
    """Return the last stake."""
    for _ in range(count):
        account.open_stake(stake := account.quote_stake(run_count, 5e-6, math.inf))
        account.close_stake(stake, overrun_level)
    return stake


@pytest.mark.parametrize("recovery", ["runs", "days"])
def test_overruns_spend_only_savings_which_then_recover(recovery):
    day_counts = [0]
    account = evidence.EvidenceAccount(TERMS["rounds/ordinary"], lambda: day_counts[-1], float)
    usual_stake, late_stake = spend_rounds(account, 1, None), spend_rounds(account, 2000, 0)
    assert usual_stake.evidence > 50 * late_stake.evidence
    assert late_stake.deposit == usual_stake.deposit
    day_counts.append(7 * (recovery == "days"))
    stake = spend_rounds(account, 2 if recovery == "days" else 45_000, None)
    assert stake.evidence == pytest.approx(usual_stake.evidence, rel=0.01)


def test_deposits_are_equal_all_year_even_if_every_round_overruns():
    day_counts, totals, deposits = [0], [], []
    terms = TERMS["rounds/ordinary"]
    account = evidence.EvidenceAccount(terms, lambda: day_counts[-1], totals.append)
    for index in range(366 * 40):
        day_counts.append(index / 40)
        deposits.append(spend_rounds(account, 1, 0, run_count=290).deposit)
    assert min(deposits) == max(deposits)
    assert account.spent_evidence > 0.47
    # One entry for each round would be 14,640.
    assert len(totals) < 1500


def test_log_covers_a_round_whose_leader_fails():
    totals = []
    account = evidence.EvidenceAccount(TERMS["rounds/ordinary"], float, totals.append)
    account.open_stake(stake := account.quote_stake(1, 1e-4, math.inf))
    assert totals[0] >= stake.evidence


def test_savings_get_the_larger_of_a_days_deposits_and_its_accrual():
    def measure_inflow(burst_run_count):
        day_count = 0.0
        account = evidence.EvidenceAccount(terms, lambda: day_count, lambda _: None)
        account._savings = 0.0
        for deposit_count in [terms.max_deposit_count] * burst_run_count + [1] * 3000:
            day_count += (deposit_count == 1) / 3000
            account.open_stake(stake := account.quote_stake(deposit_count, 1e-5, 1))
            account.close_stake(stake, None)
        return account._savings

    terms = evidence.ACCOUNT_TERMS["rounds/ordinary"]
    daily_evidence = terms.yearly_evidence / 366
    assert daily_evidence / 2 < measure_inflow(0) < measure_inflow(400) < 1.1 * daily_evidence


def test_urgent_round_without_savings_stakes_its_deposit():
    account = evidence.EvidenceAccount(TERMS["rounds/wide"], lambda: 0, float)
    account._savings = 0.0
    stake = account.quote_stake(1, math.inf, math.inf)
    assert stake.evidence == stake.deposit
