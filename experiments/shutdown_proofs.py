"""Searches all short histories of three replicas in which C leaves a proof of its disk with B.

python experiments/shutdown_proofs.py

A log is the number of its entries. Any two replicas can act without the third, which covers
partitions. Only C's disk is ever rolled back, so the group's guarantee applies to every history.
See journal/shutdown-proofs.md.
"""

import collections
import itertools
from collections.abc import Iterator
from typing import NamedTuple

A, B, C = range(3)
_MAX_ENTRY_COUNT, _MAX_PROOF_COUNT = 3, 2


class Rules(NamedTuple):
    """One design, and whether operators vouch."""

    has_proofs: bool = True
    is_single_use: bool = True
    deletes_witness: bool = True
    # B drops the proof once it has acted together with A.
    ends_on_contact: bool = True
    allows_vouch: bool = False


class State(NamedTuple):
    """The replicas' logs, and which of them are active or could resume from a witness."""

    logs: tuple[int, ...] = (0, 0, 0)
    active: frozenset[int] = frozenset((A, B, C))
    commit_count: int = 0
    # The number of the proof on C's disk and of that in B's memory, or 0.
    disk_proof: int = 0
    held_proof: int = 0
    proof_count: int = 0
    # C's log and disk_proof in a machine image.
    image: tuple[int, int] = (0, 0)


def _replicate(state: State, replicas: tuple[int, ...], rules: Rules, count: int = 0) -> State:
    """Activate replicas with the longest of their logs, and commit count further entries."""
    length = max(state.logs[replica] for replica in replicas) + count
    has_contact = rules.ends_on_contact and {A, B} <= {*replicas}
    return state._replace(
        logs=tuple(length if index in replicas else log for index, log in enumerate(state.logs)),
        active=state.active.union(replicas),
        commit_count=max(state.commit_count, length),
        held_proof=0 if has_contact else state.held_proof,
    )


def _list_steps(state: State, rules: Rules) -> Iterator[tuple[str, State]]:
    for pair in itertools.combinations((A, B, C), 2):
        names = " and ".join("ABC"[replica] for replica in pair)
        loses_nothing = max(state.logs[replica] for replica in pair) == state.commit_count
        if state.active.issuperset(pair) and state.commit_count < _MAX_ENTRY_COUNT:
            yield f"{names} commit", _replicate(state, pair, rules, 1)
        elif rules.allows_vouch and loses_nothing:
            yield f"{names} resume after a vouch", _replicate(state, pair, rules)
    # This is a rejoin or a unanimous election.
    yield "all three recover together", _replicate(state, (A, B, C), rules)
    for replica in state.active:
        held_proof = 0 if replica == B else state.held_proof
        rebooted = state._replace(active=state.active - {replica}, held_proof=held_proof)
        yield f"{'ABC'[replica]} loses power", rebooted
    yield "C's machine is imaged", state._replace(image=(state.logs[C], state.disk_proof))
    log, disk_proof = state.image
    logs, inactive = (*state.logs[:C], log), state.active - {C}
    yield (
        "C returns to its image",
        state._replace(logs=logs, disk_proof=disk_proof, active=inactive),
    )
    if rules.has_proofs and {B, C} <= state.active and state.proof_count < _MAX_PROOF_COUNT:
        number, active = state.proof_count + 1, inactive if rules.deletes_witness else state.active
        stopped = state._replace(disk_proof=number, held_proof=number, proof_count=number)
        yield "C stops, and leaves a proof", stopped._replace(active=active)
    if C not in state.active and B in state.active and 0 < state.disk_proof == state.held_proof:
        held_proof = 0 if rules.is_single_use else state.held_proof
        yield (
            "C redeems the proof",
            state._replace(active=state.active | {C}, held_proof=held_proof),
        )


def find_loss(rules: Rules) -> tuple[list[str], int]:
    """Return the shortest history that lets a majority lose a commit, and the count of states."""
    histories: dict[State, list[str]] = {State(): []}
    queue = collections.deque(histories)
    while queue:
        state = queue.popleft()
        for pair in itertools.combinations(sorted(state.active), 2):
            if max(state.logs[replica] for replica in pair) < state.commit_count:
                return histories[state], len(histories)
        for description, successor in _list_steps(state, rules):
            if successor not in histories:
                histories[successor] = [*histories[state], description]
                queue.append(successor)
    return [], len(histories)


def main() -> None:
    """Print the outcome of each design."""
    for name, rules in {
        "no proofs, with vouching": Rules(has_proofs=False, allows_vouch=True),
        "a reusable proof": Rules(is_single_use=False),
        "the witness stays": Rules(deletes_witness=False),
        "the proof outlives contact with A": Rules(ends_on_contact=False),
        "all three rules": Rules(),
        "all three rules, with vouching": Rules(allows_vouch=True),
    }.items():
        history, state_count = find_loss(rules)
        print(f"{name} ({state_count:,} states): {'; '.join(history) or 'no loss'}")


if __name__ == "__main__":
    main()
