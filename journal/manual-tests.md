# Testing the manuals

Background and method: [Certificates and backups](deployment-certificates-and-backups.md).

A test that imitates a manual drifts away from it. This one reads the shell blocks of
`docs/deployment.md` and `docs/operations.md`, and runs them with a directory and a loopback host per
machine. Hospitals and researchers know the hub only by addresses on which nothing listens, and the
proxy alone routes those, so any connection that bypasses the proxy fails.

It replaces `scp` and `systemctl`, and limits each node to one worker. The blocks that run as root
(installation and `pip install` of a new release) are not executed, and systemd itself never ran the
sample unit: the test executes its `ExecStart` line. The rolling upgrade is tested as a restart of
the same version.
