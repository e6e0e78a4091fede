"""The state machines of release 0.3, which also read the state and the logs of 0.1 and 0.2.

This code is frozen. Replicas have checkpoints at different entries, so an entry must always apply
as it first did. It therefore has its own copy of every struct and rule that affects the result.
"""
