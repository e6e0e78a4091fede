"""The issuer's calls to its OpenID provider. Authlib builds them and validates the ID tokens."""

from typing import Any

import msgspec
from authlib.oauth2.auth import ClientAuth
from authlib.oauth2.rfc6749.parameters import prepare_token_request
from authlib.oidc.core import CodeIDToken
from joserfc import jwt
from joserfc.errors import JoseError
from joserfc.jwk import KeySet
from joserfc.jws import JWSRegistry

from riverbend.login.configuration import IssuerConfig
from riverbend.system.errors import PermissionDeniedError, UnavailableError
from riverbend.transport.https import fetch_json

Claims = dict[str, Any]
# Neither "none" nor an HMAC, whose key could be a public one.
_ALGORITHMS = [f"{family}{bits}" for family in ("RS", "PS", "ES") for bits in (256, 384, 512)]
_CLOCK_LEEWAY_SECONDS = 60


class Metadata(msgspec.Struct):
    """The used part of the provider's discovery document."""

    issuer: str
    authorization_endpoint: str
    token_endpoint: str
    jwks_uri: str
    userinfo_endpoint: str = ""
    token_endpoint_auth_methods_supported: tuple[str, ...] = ("client_secret_basic",)


class _Tokens(msgspec.Struct):
    access_token: str
    id_token: str | None = None
    refresh_token: str | None = None


class Grant:
    """The provider's answer to one token request. Nothing is cached, so its keys may rotate."""

    def __init__(self, config: IssuerConfig, grant_type: str, **parameters: str) -> None:
        self._config, self._metadata = config, fetch_metadata(config)
        method = "client_secret_basic"
        if method not in self._metadata.token_endpoint_auth_methods_supported:
            method = "client_secret_post"
        client = ClientAuth(
            config.client_id, config.client_secret, method if config.client_secret else "none"
        )
        url, headers, body = client.prepare(
            "POST",
            self._metadata.token_endpoint,
            {"Content-Type": "application/x-www-form-urlencoded"},
            prepare_token_request(grant_type, **parameters),
        )
        self._tokens = fetch_json(url, _Tokens, body.encode(), headers=headers)
        self.refresh_token = self._tokens.refresh_token or ""

    def _verify_id_token(self, nonce: str | None) -> Claims:
        """Return its claims, after checking the signature, issuer, audience, times and nonce."""
        if not self._tokens.id_token:
            raise PermissionDeniedError("the provider returned no ID token; scopes needs 'openid'")
        keys: Any = fetch_json(self._metadata.jwks_uri, dict)
        registry = JWSRegistry(algorithms=_ALGORITHMS, strict_check_header=False)
        try:
            token = jwt.decode(
                self._tokens.id_token, KeySet.import_key_set(keys), registry=registry
            )
            options: Any = {"iss": {"value": self._metadata.issuer}, "sub": {"essential": True}}
            parameters = {
                "client_id": self._config.client_id,
                "nonce": nonce,
                "access_token": self._tokens.access_token,
            }
            claims = CodeIDToken(token.claims, token.header, options, parameters)
            claims.validate(leeway=_CLOCK_LEEWAY_SECONDS)
        except (JoseError, ValueError) as error:
            raise PermissionDeniedError(f"the ID token is invalid ({error})") from None
        return token.claims

    def fetch_claims(self, nonce: str | None) -> Claims:
        """Return the verified claims. nonce is None after a refresh, which needs no ID token.

        A provider may also leave claims out of the ID token, and give them only as user info.
        """
        config, url = self._config, self._metadata.userinfo_endpoint
        claims = self._verify_id_token(nonce) if nonce or self._tokens.id_token or not url else {}
        names = {"sub", config.name_claim, *config.required_claims}
        if config.name_claim == "email":
            names.add("email_verified")
        if not url or names <= claims.keys():
            return claims
        headers = {"Authorization": f"Bearer {self._tokens.access_token}"}
        user_info: Claims = fetch_json(url, dict, headers=headers)
        if claims and user_info.get("sub") != claims["sub"]:
            raise PermissionDeniedError("the provider's user info is of another subject")
        merged = user_info | claims
        # email_verified applies only to the address of its own source.
        merged["email_verified"] = None
        for source in (user_info, claims):
            if "email_verified" in source and source.get("email") == merged.get("email"):
                merged["email_verified"] = source["email_verified"]
        return merged


def fetch_metadata(config: IssuerConfig) -> Metadata:
    """Return the discovery document of config.provider_url."""
    url = config.provider_url.rstrip("/")
    metadata = fetch_json(f"{url}/.well-known/openid-configuration", Metadata)
    if metadata.issuer.rstrip("/") != url:
        raise UnavailableError(f"provider_url is {url!r}, but it names {metadata.issuer[:300]!r}")
    return metadata
