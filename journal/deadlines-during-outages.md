# Deadlines stop while the hub has no quorum

## Problem

A deadline ran on while the hub could not commit. After a pause of 35 s, the first batch expired every open run, ahead of the envelopes that had waited in its sockets. Those stayed reserved,
up to 0.49 of each hospital's 10, and hospitals had dropped the other runs at their own timers.

## Options

| Option | Judgment |
|---|---|
| The leader commits an extension | A replica cannot tell its own pause from the hub's, and a follower's expiry could be committed first. It would also need a heartbeat entry in the log. |
| **Each replica extends its own timers, and the existing exchange keeps the shortest** | No new command. A replica that saw a quorum throughout corrects the others. |
| End the hospitals' sessions, so that they pull everything again | It cancels their scans, and changes what can be refunded. |
| **A hospital lists its open runs after a gap in its replies** | One call, and the existing download of deferred runs. The stream of pulls does not change. |

A replica counts an applied command as a quorum, and passes a read barrier every 0.5 s while runs are open and nothing is applied. It proposes no expiry after 3 s without either.
A restarted machine cannot know how long the others had a quorum. It keeps its own time of a run unless that ends within 3 s.

## Result

500 runs on two hospitals, with a round trip of 30 ms and the fault 1.5 s into the burst. Each figure of the new code is one trial.

| Fault, for 35 s | Complete in 0.5 | Reserved | Complete now | Reserved |
|---|--:|--:|--:|--:|
| Hub paused | 35 to 93 | 0 to 0.49 | 500 | 0 |
| Hub killed | 65 | 0 | 500 | 0 |

An outage of under 3 s extends nothing, and neither does a hub that has a quorum but no link to the hospitals.
