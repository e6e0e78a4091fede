"""A member's subscriptions to notifications by email or webhook."""

import datetime
from collections.abc import Callable

import msgspec

from riverbend.client import models
from riverbend.client.base import BaseClient
from riverbend.model.statistic import check_count
from riverbend.protocol import member_records
from riverbend.protocol.encoding import encode
from riverbend.protocol.member_records import Channel, Subscription
from riverbend.system.errors import ConflictError, InvalidRequestError, NotFoundError
from riverbend.system.text import check_prose, quote_value

DIGEST_PERIODS = {
    "hourly": datetime.timedelta(hours=1),
    "daily": datetime.timedelta(days=1),
    "weekly": datetime.timedelta(weeks=1),
}
_MAX_CHANGE_ATTEMPT_COUNT = 20


class NotificationStatus(msgspec.Struct, frozen=True, kw_only=True):
    """A subscription. error is that of the last attempt to deliver its pending events."""

    channel: Channel
    target: str
    digest_seconds: int
    pending_count: int
    error: str


def _parse_subscription(
    email: str | None, webhook: str | None, digest: str | datetime.timedelta | None = None
) -> Subscription:
    target = webhook if email is None else email
    if not isinstance(target, str) or None not in (email, webhook):
        raise InvalidRequestError("give either one email address or one webhook URL")
    channel: Channel = "webhook" if email is None else "email"
    target = target.strip()
    check_count(len(target), f"the length of {channel}", member_records.MAX_TARGET_LENGTH)
    check_prose(target, channel)
    if digest is None:
        return Subscription(channel, target)
    period = DIGEST_PERIODS.get(digest) if isinstance(digest, str) else digest
    if not isinstance(period, datetime.timedelta):
        raise InvalidRequestError(
            f"digest must be {', '.join(DIGEST_PERIODS)} or a timedelta, got {quote_value(digest)}"
        )
    seconds = round(period.total_seconds())
    check_count(seconds, "digest, in seconds,", member_records.MAX_DIGEST_SECONDS)
    return Subscription(channel, target, seconds)


class NotificationClient(BaseClient):
    """Data owners learn of waiting requests, researchers of decisions, and both of comments."""

    async def list_notifications(self) -> list[NotificationStatus]:
        """Return one's own subscriptions."""
        return models.ModelList(
            NotificationStatus(
                **msgspec.structs.asdict(row.subscription),
                pending_count=row.pending_count,
                error=row.error,
            )
            for row in (await self._fetch_subscriptions()).rows
        )

    async def add_notification(
        self,
        *,
        email: str | None = None,
        webhook: str | None = None,
        digest: str | datetime.timedelta | None = None,
    ) -> None:
        """Subscribe an address or URL to later events, or change its digest.

        digest is "hourly", "daily", "weekly" or a timedelta. None sends each event at once.
        """
        subscription = _parse_subscription(email, webhook, digest)
        current = await self._fetch_subscriptions()
        await self._change_subscriptions(
            current, lambda items: items.update({subscription.target: subscription})
        )

    async def remove_notification(
        self, *, email: str | None = None, webhook: str | None = None
    ) -> None:
        """End a subscription, and discard its pending events."""
        target = _parse_subscription(email, webhook).target
        current = await self._fetch_subscriptions()
        # This also confirms an earlier removal whose call timed out.
        await self._change_subscriptions(current, lambda items: items.pop(target, None))
        if all(row.subscription.target != target for row in current.rows):
            raise NotFoundError(f"{self.name} has no notifications to {quote_value(target)}")

    async def _fetch_subscriptions(self) -> member_records.SubscriptionList:
        self._require_role("get notifications", "researcher", "data_owner")
        return await self.call_hub(member_records.ListSubscriptions())

    async def _change_subscriptions(
        self,
        current: member_records.SubscriptionList,
        edit_by_target: Callable[[dict[str, Subscription]], object],
    ) -> None:
        """Store an edit of current. After a concurrent change, apply it to the result of that."""
        for _ in range(_MAX_CHANGE_ATTEMPT_COUNT):
            items = {row.subscription.target: row.subscription for row in current.rows}
            edit_by_target(items)
            limit = member_records.MAX_SUBSCRIPTION_COUNT
            check_count(len(items), "the number of addresses and URLs", limit, 0)
            document = member_records.SubscriptionsDocument(
                version=current.next_version, subscriptions=list(items.values())
            )
            signed = self.credentials.sign("subscriptions", encode(document))
            try:
                return await self.call_hub(member_records.SetSubscriptions(signed, current.version))
            except ConflictError:
                current = await self._fetch_subscriptions()
        raise ConflictError(f"other clients keep changing the subscriptions of {self.name}")
