"""Which email addresses and webhook URLs the hub's operator allows."""

import re

from riverbend.protocol.member_records import Subscription
from riverbend.system.configuration import (
    EMAIL_ADDRESS_PATTERN,
    ORIGIN_PATTERN,
    NotificationConfig,
)
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

_MAX_ADDRESS_LENGTH = 254


def check_subscription(
    subscription: Subscription, config: NotificationConfig, replica_name: str
) -> str:
    """Return the server that a delivery contacts, or raise InvalidRequestError if none is allowed.

    The result is an entry of config, so no part of a member's text selects a host or a port.
    """
    if subscription.channel == "webhook":
        return split_webhook_url(subscription.target, config, replica_name)[0]
    address = subscription.target
    if len(address) > _MAX_ADDRESS_LENGTH or not re.fullmatch(EMAIL_ADDRESS_PATTERN, address):
        raise InvalidRequestError(
            f"{quote_value(address)} is not one ASCII email address of the form name@example.org"
        )
    if not config.smtp:
        raise InvalidRequestError(
            f"{replica_name} has no mail server; its operator must set notifications.smtp in "
            "node.toml"
        )
    domains = [domain.lower() for domain in config.smtp.recipient_domains]
    if domains and address.rpartition("@")[2].lower() not in domains:
        raise InvalidRequestError(f"the hub sends email only to the domains {', '.join(domains)}")
    return config.smtp.host


def split_webhook_url(
    url: str, config: NotificationConfig, replica_name: str = "the hub"
) -> tuple[str, str]:
    """Return the entry of webhook_origins that allows url, and the path and query of url."""
    match = re.fullmatch(rf'(?P<origin>{ORIGIN_PATTERN})(?P<path>[/?][!"$-~]*)?', url)
    if not match:
        raise InvalidRequestError(
            "a webhook URL must have the form https://HOST[:PORT]/PATH, in ASCII and without "
            "spaces, a user name or a fragment"
        )
    for origin in config.webhook_origins:
        if _normalize_origin(origin) == _normalize_origin(match["origin"]):
            return origin, "/" + (match["path"] or "").removeprefix("/")
    raise InvalidRequestError(
        f"{replica_name} may not call {quote_value(match['origin'])}; its operator must add that "
        "to notifications.webhook_origins in node.toml"
    )


def _normalize_origin(origin: str) -> str:
    origin = origin.lower().removesuffix("/")
    return origin.removesuffix(":443" if origin.startswith("https:") else ":80")
