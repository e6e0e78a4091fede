# Why a 2 s fsync deposed the leader

## Problem

`test_slow_syncs_and_applies_keep_the_leader` failed once on an idle machine, with "The group is electing a leader".

## Causes

1. Small batches were synced on the event loop while the disk was fast, which saved 7 to 20% of a commit's CPU time. The first
   slow sync therefore silenced the leader for 2 s. We had assumed that all replicas then stall together and discount the stall.
   But the spare follower gets no append, keeps running, and campaigns. Only the order of events after the stall decided whether
   it won.
2. The write had a timeout of 120 s, so one election does not explain the error. A vote needs a sync, and a candidate gave up
   after 0.8 to 1 s and started the next term. With syncs longer than that, elections could fail indefinitely.

## Decision

The log is always synced in its thread. A replica neither campaigns nor grants pre-votes while its own vote is unsynced, and an
election stays open during later pre-votes, so a slow voter still counts. Doubling the timeout after each failed term would
also converge, but only after several terms of several syncs each.

`test_leader_answers_during_a_sync_that_never_ends` covers the first cause, and
`test_election_outlasts_syncs_longer_than_its_timeout` the second, with syncs of up to 10 s in simulated time and one term.
