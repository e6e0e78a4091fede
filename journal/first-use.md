# First use

**Problem.** The tests were written with the code, so they type what it expects. Would the README and
the guides carry someone who had not written it?

**Method.** A model that wrote none of the code started from a fresh clone and the user docs. It did a
study in each role through the command line (scripted, and on a terminal), Python (blocking,
asynchronous, and inside a running event loop) and the console, and made mistakes on purpose.

## What worked at once

| Trial | Observed |
|---|---|
| Three exports: plain; semicolons with a byte-order mark, decimal commas and `31.01.2024`; gzip with US dates, `$` amounts and quoted line breaks | All 6,000 rows counted, without an option |
| Replacing a snapshot under three clients | 115 of 115 runs complete: 94 on the old rows, 21 on the new. `spent` equalled the sum of the debits. |
| 230 runs at 0.1 against budgets of 10 | 100 contributions under basic composition, 218 under zCDP |
| Five replicas: killing a leader, an empty disk, an old disk, three of five, `down` and `up` | Every following run complete |
| Two of three disks deleted | `group status` named the remedy; after `node vouch` the same amount was spent |
| An edited export; another authority's certificate | Refused, with the line |
| A wheel built from the sdist, and a git URL, installed outside the checkout | `riverbend demo` ran |

## Faults

The very first `make demo` failed: a commit had left out a file that existed in the working tree, where
every test passed. Only a fresh clone shows that, so it is the last step before a release.

| Kind | Found | Fix |
|---|---|---|
| Success reported for nothing | `group remove`, `hospital remove` and `hospital admit` accepted a misspelled name, so the real member stayed | `NotFoundError` |
| An undo that did not undo | After `hospital remove` and `admit`, an idle hospital's datasets stayed unlisted | Removal hides the hub's rows and no longer deletes them |
| Budget spent on a typing error | `visit_type = 'Inpatient'` passed `request check`, and noise hides the empty answer | A warning |
| Budget spent on a failed export | A file with only a header could replace a live dataset | `--allow-empty` is required |
| A string taken as a list | `list_datasets("hospital-01/visits")` returned nothing; an iterator of datasets was consumed by its own check | One parser for dataset names |
| Advice that could not be followed | `cluster up --from-files` recommended a mapping file and took none | `--mapping` |
| Internal names | `hospital_count` for `--hospitals`; `TypeError` for `reason=None`; `keys.revision` for a line appended to a file | Messages name what the user typed |
| Silence | Which file became which hospital; that a new schema excludes a dataset from runs; which node `cluster up` waits for; an exhausted zCDP budget in `request check` | Each is printed |
| Keys in a work tree | The README creates `net/` inside the clone, where `git add` would take its private keys | A cluster writes its own `.gitignore` |
| Inconsistent options | `audit verify` took no `--profile`, `audit export` no `--format`; an empty CSV list had other columns | Made uniform |

## Choices

- **Hide, or ask the hospital again?** A hospital sends its schemas when it opens a session, and notices
  an ended session only when it next reports. An idle one never does. Checking the session on every
  pull would change the wire format for a rare command; filtering two queries does not.
- **Warn, or refuse?** One statistic can serve hospitals whose schemas declare different values, so a text
  outside one of them is not always an error. It is a warning.
- **A wrong guess.** The same idempotency key on another request started a new run, which looked like a
  missing conflict. Keys are scoped to a researcher and a request by design, so that a notebook's
  `"table-1"` survives a revised request. The docs now say so.

## Left as it is

- A collaborator's name is not checked, since the hub has no list of researchers.
- `group remove` can shrink a group to two replicas without a warning.
- A refusal by a node names the internal call, as in `ListDebits requires data_owner`.

## Names of collaborators

A misspelled collaborator is accepted, and correcting her makes a new request that every hospital must approve again.
The hub has no list of researchers to check against: a certificate alone admits one. Refusing or flagging the names that
it has not seen would hit exactly the new colleague who has not connected yet, and would let anybody probe for members.
So names stay unchecked, and `request submit` repeats them with that warning while nothing is approved.

## Repeat after the port to Click

The port changed every command, so the trial was repeated on a fresh clone: `make demo`, the README's study, each role's
guide, every `--help`, and mistakes on purpose. `riverbend demo` also ran outside the checkout, from a wheel and from a
git URL. Every documented command that was tried worked. The commands were scripted, so no prompt was answered.

| Found | Fix |
|---|---|
| `request wait --timeout nan` ended in a traceback, and `group wait` accepted it | The client refuses a NaN timeout |
| `dataset budget --year` with 20 digits ended in a traceback | The client checks the range |
| Click truncated command summaries, as in "all further runs of..." | The group wraps the first sentence |
| Six option definitions showed `[default: ""]` | An empty default is not shown |

Range errors still named the Python parameter. [commands.md](commands.md#errors-that-name-the-option) has that fix.

## Repeat on the release candidate

Nodes had gained an allocator and an early fork, commands an exit without teardown, and snapshots new forms of arrays. So a
model that wrote none of that repeated the trial on a fresh clone, at commit 95b44d3.

| Trial | Observed |
|---|---|
| `make demo`; a wheel built from the sdist; a git URL with Python 3.11 and 3.14 | The demo ran each time |
| A shuffled export of 53,616 rows with semicolons and decimal commas; four statistics at epsilon 1,000,000 | Equal to DuckDB on the source rows: at first, with the hospital's and the hub's leader stopped, and after a restart of all nodes under Python 3.14 |
| 283 kB of CSV to a file and to a slow pipe; a result with and without the child process | The same bytes |
| A full device, a closed pipe, and one mistake for each exit code from 2 to 7 | Exit code 1 for the first two, and the documented codes |
| A study in the console; the exports of the console, the command line and Python; an edited ledger | Each export verified, and the edited one was refused with its line |

The stored release held no sparse or narrow array and no wavelet tree, and its tests still passed, because those forms are
optional. It was written again, and a test now requires every form.

Left as it is:

- With stderr closed (`2>&-`), a command's notes go to stdout, after the data.
- Until a restarted replica first hears from a peer, `/health` gives the advice for a lost quorum.
