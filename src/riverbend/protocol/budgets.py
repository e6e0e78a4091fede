"""A dataset's policy, and its budget in one year."""

from collections.abc import Mapping
from typing import Annotated, Literal

import msgspec

from riverbend.protocol.encoding import Count, Name
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

# A sum of Counts. It is stored only within an encoded struct.
Total = Annotated[int, msgspec.Meta(ge=0)]
DEFAULT_BUDGET = 10 * 10**9
NAMED_CAP_PREFIX = "named_caps."
UNITS_PER_SHARE = 10**9
# In BudgetStatus.cap_usage, the key of an upper bound on the amount of every unlisted key.
UNLISTED_KEY = ""
PRESETS: dict[str, dict[str, str | int | None]] = {
    "consortium": {"accountant": "zcdp", "paced_share": 7 * UNITS_PER_SHARE // 10}
}


def get_preset(name: str) -> dict[str, str | int | None]:
    """Return the changes that a preset makes to a policy."""
    if not isinstance(name, str) or name not in PRESETS:
        raise InvalidRequestError(
            f"the only preset is {', '.join(PRESETS)}, got {quote_value(name)}"
        )
    return PRESETS[name]


class ZcdpMove(msgspec.Struct, frozen=True):
    """The epsilon that was spent, and that remained, when a year with debits moved to zCDP."""

    spent: Count
    remaining: Count
    # The part of spent that awaited the hub's verdict, and so may be refunded.
    held: Count = 0


class Policy(msgspec.Struct, frozen=True):
    """A dataset's limits for one year, as epsilon in units of 1e-9."""

    budget: Count = DEFAULT_BUDGET
    accountant: Literal["basic", "zcdp"] = "basic"
    # The escrow window, or a hundredth of the budget if that is more. None is a twentieth.
    escrow_allowance: Count | None = None
    # The most that one request, or one researcher, may spend. None is no cap.
    request_cap: Count | None = None
    researcher_cap: Count | None = None
    # By researcher, in place of researcher_cap. UNSET is not encoded, so the hash of a record
    # from before this field stays the same.
    named_caps: dict[Name, Count] | msgspec.UnsetType = msgspec.UNSET
    # Set by the hospital, not by a change, and only for the year of the move.
    zcdp_move: ZcdpMove | msgspec.UnsetType = msgspec.UNSET
    # The share of the budget that unlocks day by day, in units of 1e-9. UNSET is 0.
    paced_share: Annotated[int, msgspec.Meta(gt=0, le=UNITS_PER_SHARE)] | msgspec.UnsetType = (
        msgspec.UNSET
    )
    # The most that one researcher may spend on all requests with collaborators = "all".
    library_cap: Count | msgspec.UnsetType = msgspec.UNSET
    # What a change of the budget has left out of Pace.cap, which a later change gives back. It is
    # set by the hospital, and negative if the cap stayed higher. UNSET is 0.
    pace_offset: int | msgspec.UnsetType = msgspec.UNSET

    def clear_move(self) -> "Policy":
        """Return the policy that a later year continues."""
        return msgspec.structs.replace(self, zcdp_move=msgspec.UNSET, pace_offset=msgspec.UNSET)

    def list_fields(self) -> tuple[str, ...]:
        """Return the names that get_field has a value for."""
        other_names = ("named_caps", "zcdp_move", "pace_offset")
        names = [name for name in self.__struct_fields__ if name not in other_names]
        return (*names, *(NAMED_CAP_PREFIX + name for name in self.named_caps or ()))

    def get_researcher_cap(self, researcher: str) -> int | None:
        """Return the cap that applies to researcher."""
        return (self.named_caps or {}).get(researcher, self.researcher_cap)

    def get_library_cap(self) -> int:
        """Return library_cap. No data owner chose those researchers, so it has a default."""
        return self.budget // 20 if self.library_cap is msgspec.UNSET else self.library_cap

    def get_field(self, name: str) -> object:
        """Return the value of a field, or of one named cap, by its name in apply_changes."""
        if name.startswith(NAMED_CAP_PREFIX):
            return (self.named_caps or {}).get(name.removeprefix(NAMED_CAP_PREFIX))
        return getattr(self, name)

    def apply_changes(self, changes: Mapping[str, object]) -> "Policy":
        """Return the policy with some fields replaced. NAMED_CAP_PREFIX + NAME is one named cap."""
        fields = msgspec.structs.asdict(self)
        caps = dict(fields.pop("named_caps") or {})
        del fields["zcdp_move"], fields["pace_offset"]
        for name, value in changes.items():
            if name.startswith(NAMED_CAP_PREFIX):
                caps[name.removeprefix(NAMED_CAP_PREFIX)] = value
            elif name == "named_caps" and isinstance(value, dict | msgspec.UnsetType):
                caps = dict(value or {})
            elif name in self.list_fields():
                fields[name] = value
            else:
                raise InvalidRequestError(f"a policy has no field {name!r}")
        if caps := {name: caps[name] for name in sorted(caps) if caps[name] is not None}:
            fields["named_caps"] = caps
        if fields["paced_share"] in (0, None, msgspec.UNSET):
            del fields["paced_share"]
        if fields["library_cap"] in (None, msgspec.UNSET):
            del fields["library_cap"]
        try:
            policy = msgspec.convert(fields, Policy)
        except msgspec.ValidationError as error:
            raise InvalidRequestError(f"invalid policy: {error}") from None
        return msgspec.structs.replace(
            policy, zcdp_move=self.zcdp_move, pace_offset=self.pace_offset
        )

    def get_escrow_window(self) -> int:
        """Return the most epsilon in envelopes that have been sent and have no verdict."""
        if self.escrow_allowance is None:
            return self.budget // 20
        # The minimum bounds the round trips of a whole budget. See journal/escrow-window.md.
        return max(self.escrow_allowance, self.budget // 100)


class PrivacyLoss(msgspec.Struct, frozen=True, array_like=True):
    """The epsilon of a year's basic debits, and the rho of its zcdp debits."""

    epsilon: Total = 0
    rho: Total = 0
    # The same for the reserve.
    voided_epsilon: Total = 0
    voided_rho: Total = 0


class Pace(msgspec.Struct, frozen=True, array_like=True):
    """The paced part of a budget; see privacy/pacing.py. Days count from 0 on 1 January."""

    # What is unlocked on the year's last day.
    cap: Total = 0
    # The charges of the paced debits that are held, settled or reserved.
    used: Total = 0
    # used and day when the share was set.
    start_used: Total = 0
    start_day: Count = 0
    day: Count = 0


class BudgetTotals(msgspec.Struct, frozen=True, array_like=True):
    """The fields of BudgetStatus that a TotalsEntry has. A further one would change its hash."""

    dataset: Name
    year: Count
    policy: Policy
    # spent includes held, but not reserved.
    spent: Total = 0
    held: Total = 0
    reserved: Total = 0
    debit_count: Count = 0
    privacy_loss: PrivacyLoss = PrivacyLoss()
    # None if the year has never had a paced share.
    pace: Pace | None = None
    # The remaining fields are set only in a hospital's replies to its users.
    # Differs after each change of the policy.
    policy_version: str = ""
    # False if the hub lacks the receipt of a record that this shows, so a restore could undo it.
    is_confirmed: bool = True
    # True from a loss of both copies of the ledger until a data owner's ConfirmBudget.
    needs_confirmation: bool = False
    # Only in reports to the hub: the largest amounts that count toward a cap, by scope and then by
    # request or researcher. The hub shows each user only her own.
    cap_usage: dict[str, dict[str, Total]] | None = None


class BudgetStatus(BudgetTotals, frozen=True):
    """A dataset's budget in one year. The amounts are charges; see privacy/charges.py."""

    # The part of reserved that an honest hub may have delivered, before it lost that record.
    unresolved: Total = 0

    @classmethod
    def convert_totals(cls, totals: BudgetTotals) -> "BudgetStatus":
        """Return the budget that a TotalsEntry states."""
        return cls(*msgspec.structs.astuple(totals))

    def extract_totals(self) -> BudgetTotals:
        """Invert convert_totals."""
        return BudgetTotals(*(getattr(self, name) for name in BudgetTotals.__struct_fields__))
