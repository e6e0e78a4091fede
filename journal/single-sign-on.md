# Single sign-on

Each of 2,000 researchers took three commands and two file transfers through the offline authority.
An online service had to certify them, without becoming able to approve requests.

## How a certificate chains to the authority

| Option | Outcome |
|---|---|
| An intermediate CA with name constraints | Rejected. Every existing root has a path length of 0. Signed documents and audit exports hold one certificate, so their formats would change. |
| A second root in every node's configuration | Rejected. Each hospital and auditor would need another trusted file. |
| The issuer's certificate inside an extension of each one that it signs | Chosen. No stored or wire format changes, and `Verifier.identify` is the one place with the limits. |

The issuer is no CA to OpenSSL, so code that forgets the extension refuses these certificates. A
node's TLS callback overrides only "unknown issuer", and only if `identify` accepts the certificate.

## Names

A shared namespace would need the offline authority and each issuer to know each other's names, and
hospitals could not check it. The suffix `@ISSUER` needs no shared state; no release has signed an
`@`. A hash of the subject would need no record at all, but data owners must recognize a name. So the
issuer records the first name of each subject. A changed address then gives no new cap, and a
reassigned one does not give the old name.

A restore of the issuer lost such records, and another subject then took a name with its approvals.
A table of names in the hub would need its own copies in hospitals. But the hub already keeps signed
requests, runs and comments, so each certificate now has its account's public partial key, as runs do, and the
issuer compares it before a first login. The cost is that a first login needs the hub.

## Results on a second machine

Results are sealed to a researcher's X25519 key. Copying it is the file transfer that had to go, and
a passphrase is a second credential whose loss loses paid results. The issuer derives the key from
its secret and the subject. It can therefore read its researchers' results, which are already
noised. The key cannot be rotated yet.

## Expiry

Two checks assumed long lives. The hub required a document's certificate to be the connection's,
which fails when a retry crosses a renewal; it now accepts another unrevoked one of the same login
name. Hospitals refused a run whose certificate had expired, which would lose a paid, interrupted
run after 8 hours; they now allow a budget year. A dishonest hub with an expired key can thus submit
runs until the name is revoked, as it can with the authority's two-year certificates.

## Revocation

Revocations are ordered by the authority's counter, which an issuer does not know. A login's
certificate therefore has its issuer's number, so revoking the issuer covers it. A name's revocation
covers future certificates too, or a new login would undo it; a later `reinstated=` entry lifts it.
Ordering by the issuer's clock would save the wait before a reinstatement, but would make a
revocation depend on two clocks.

Waiting for the expiry was not enough: runs outlast their certificate, so a
reinstatement revived those that a laptop's finder had signed. It now records its time, and certificates that had expired
by then stay revoked. The revocation itself still depends on no clock.

A recovered authority issues its own recent revocations again, above those that it had lost. That would also have
raised a reinstatement above a later, published revocation, so reinstatements keep their numbers.

## Leads

- The issuer is one process with a directory of files. Its name records could live in the hub's log,
  which would also reserve a name that has signed nothing.
- The tests use `oidc-provider-mock`, adapted to Authlib 1.10. It does not enforce PKCE, so a test compares
  the verifier itself. At commit 01d45d39, one login and three renewals also passed with npm's `oidc-provider` 8 and rotating
  refresh tokens; a renewal with the following call took 0.1 to 0.2 s. No hosted provider was tried.
- The issuer has no rate limit, metrics or console page, and does not know the revocation list.

## Defects that a review found

- A login with the key of an existing session replaced that session, so `end-sessions` missed a lost laptop's certificate. The issuer now refuses such a key, and a client refuses a renewal under another name.
- A restore of the issuer can lose sessions, so `end-sessions` prints at least the present time plus `certificate_seconds`.
- `email_verified` of the user info was applied to another address in the ID token. It now applies only to the address of its own source.

## Names after a restore of the issuer, in release 0.6

A restore loses the names that were first used since the backup. So before the issuer gives out a name,
it asks the hub, and refuses one under which another subject has signed a request, a run or a comment. A
lost name without any is free until its researcher logs in again, and another subject with the same name
claim would get its collaborations. To give a name to its rightful subject, or
to admit a researcher while the hub cannot answer, use her claim `sub` at the provider:
