# One researcher's large results or parameters excluded a hospital with a narrow link from other runs

An independent model tester of stress found both.

**How it showed.** On a link of 1 Mbit/s, counts missed their deadline behind six envelopes of 15 s each, or behind 220 runs with 2,000 codes each.
An envelope that could not arrive in time stayed held until its deadline, and filled the escrow window.

**Cause.** An envelope was one message on the connection that also carries pulls and receipts, and its debit preceded its transfer. Pulls carried
runs strictly in the order of their admission.

**Fix.** An envelope that would take over a second goes in slices of about 0.4 s, and researchers take turns. The slices are encrypted under a random key, which
the claim carries. They release nothing, so they precede the debit: a late upload costs no budget and takes no room in the window. Smaller envelopes may
have a second of the link outstanding, and the parameters of one receipt as much. In a backlog, a pull only announces a run of over 2 KiB, and the
hospital fetches those by turns. The cursor keeps its meaning.

**Rejected.** The first slice of a plain envelope can already be read. It would need the debit first, would fill the window for the whole transfer, and
would reserve the epsilon of every interrupted upload. A cursor with gaps needs the hub to choose among the whole inbox, of which a gateway has one page.

**Cost.** A session's first envelope of over 32 KiB takes a few more round trips, until the rate is measured. A gateway holds up to 32 MiB for each hospital.
After a change of leader or gateway, the upload of a held debit starts again, and that debit does fill the window meanwhile.
If a link narrows during a session, reports are sized by the old rate until one is full. In simulation, one then took 3.2 s.

**Tests.** `tests/owner/test_narrow_links.py`.
