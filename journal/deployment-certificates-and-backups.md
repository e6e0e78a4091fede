# Certificates and backups

## Renewal keeps the key

A hospital's log lists its data owners by public key. Renewing with a new key would need the
operator to list each of them again, so renewal only issues a new serial number and period, and
replacing a key is a separate procedure.

One key then has several valid certificates, and revoking the one at hand would leave the others
working. The authority therefore records every certificate by name, revokes all of a member's at
once, and refuses to certify a revoked key again.

Requests and runs belong to a name. A second key for an existing name would take them over, so
signing it needs `--new-key`. `certificate sign` also needs the expected role and group: otherwise a
request named `rika.csr` could ask for the role `admin`.

## Revocation

| Option | Problem |
|---|---|
| Short-lived certificates | The authority would have to be online. |
| A list file on each node | It must be copied to hundreds of machines. |
| **A numbered X.509 list, replicated by the hub and pulled by the hospitals** | The hub can delay a list, but cannot forge one or replace it with an older one. |

## Related decisions

- [Backups](backups.md)
- [Testing the manuals](manual-tests.md)
