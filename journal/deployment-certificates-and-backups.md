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

## Backups

| Option | Problem |
|---|---|
| Stop a follower and copy its directory | Every backup costs the group its redundancy. |
| SQLite's backup API | The applied state is in one open transaction, and the log would be missing. |
| **Copy the live files, state before log, and verify the copy** | A checkpoint during the copy makes it invalid, so it is repeated, up to 5 times. |

The copy is verified by opening it exactly as a starting replica would. A restored replica needs no
special mode, since every start already distrusts its disk.

The first version also verified a restore that way. A replica takes a damaged last record for a torn
write, though, so that damage would pass whenever the record held no entry. The archive now lists
each file's SHA-256.

Snapshots are left out. They hold patient rows, they are far larger than the log, and importing the
same files gives the same snapshot id.

## Testing the manuals

A test that imitates a manual drifts away from it. This one reads the shell blocks of
`docs/deployment.md` and `docs/operations.md`, and runs them with a directory and a loopback host per
machine. Hospitals and researchers know the hub only by addresses on which nothing listens, and the
proxy alone routes those, so any connection that bypasses the proxy fails.

It replaces `scp` and `systemctl`, and limits each node to one worker. The blocks that run as root
(installation and `pip install` of a new release) are not executed, and systemd itself never ran the
sample unit: the test executes its `ExecStart` line. The rolling upgrade is tested as a restart of
the same version.
