# A restored hub refused every user, and its status showed no warning

An independent model tester of the hub's fixes found it on real processes. After a restore with most hospitals gone, the admin removed them, as the health warnings advised.
The warnings ended, but the hub stayed closed until the authority confirmed the revocation list, which only a user's refusal said.

The warnings named only unsynced members. They now include the refusal that users get, with the command that ends it. The manual also says that
the admin's commands exit with 7 during that procedure. The fix costs nothing.

The test is `test_a_warning_names_the_generation_while_users_are_refused` in `tests/hub/test_departures.py`.
