# One researcher's backlog refused most of another's burst

An independent model tester of the hub's fixes found it on real processes. Beside 1,000 costly runs of one researcher, 388 of another's 500 counts were refused, although the rest took under 2 s.

An earlier fix exempted only the first 225 places in the fair order. Past those, every preceding run was priced at the mean of the queue, which was the backlog's.

While one researcher has most of a hospital's open runs, the others' runs are now admitted unchecked, up to the 900 that a burst may have. The cost is that a
second researcher's costly flood is then not refused at once, and its runs can miss their deadline. Pricing each researcher's runs separately would need a report by researcher from the hospital, which was not built.

The test is `test_the_costly_backlog_of_one_researcher_refuses_no_burst_of_others` in `tests/hub/test_admission_control.py`.
