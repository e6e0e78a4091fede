# A confirmed, settled debit became unresolved

A data owner read a debit as `settled` with `is_confirmed`. The hospital's link was cut, the hub rebooted, and the hospital was restored. The debit then read as `unresolved`. The budget stayed safe.

The listing took the receipt of the debit's own record as its confirmation, unless it was refunded. But `settled` follows from a later record, the verdict, whose receipt is deferred for a second. Every state is now confirmed by the record that set it.

Alone, that would have made each read just after a run wait out its timeout of a second, and then show `is_confirmed = False`. Sending every verdict's receipt at once would cost a report and a commit per lone run.
So a read that lacks a receipt asks the leader for it. The simulation's checker now requires the verdict's receipt for every confirmed, settled row.
