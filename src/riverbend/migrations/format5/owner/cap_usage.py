"""What has been used of a dataset's caps, in the bounded form that a hospital reports."""

from collections.abc import Mapping

MAX_LISTED_KEY_COUNT = 16


class LargestAmounts:
    """The largest amounts of one scope by key, and under UNLISTED_KEY a bound on all others."""

    def __init__(self, amounts: Mapping[str, int]) -> None:
        self._amounts: dict[str, int] = {}
        self._unlisted_bound = 0
        for key, amount in amounts.items():
            self.set_amount(key, amount)

    def set_amount(self, key: str, amount: int) -> None:
        """Record the present amount of key, in time that does not grow with the number of keys."""
        amounts = self._amounts
        amounts[key] = amount
        if len(amounts) > MAX_LISTED_KEY_COUNT:
            least_amount = amounts.pop(min(amounts, key=amounts.__getitem__))
            self._unlisted_bound = max(self._unlisted_bound, least_amount)
