# A killed `certificate init-ca` or `certificate request` could not be repeated

**Found by** an independent model tester of upgrades. The repetition refused to overwrite the key, and there was no request or no usable authority.

**Cause.** Both commands wrote the key first, and took its existence for their completion.

**Fix.** `request` writes the key last. Reusing an existing key was rejected, because a key replacement could then certify the stolen key again. `init-ca`
completes a directory that has an empty `issued/` and no revocation list, from which nothing can have been signed. Both lock the directory.

**Test.** `tests/deploy/test_killed_certificate_commands.py`.
