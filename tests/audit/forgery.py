"""Ledgers that a faulty hospital could sign: the chain is whole, and one rule is broken."""

import json

from msgspec.structs import replace

from riverbend.audit.ledger_lines import LEDGER_FORMAT, read_record, write_record
from riverbend.audit.lines import Codec
from riverbend.audit.verify import verify_export
from riverbend.protocol import ledger
from riverbend.protocol.budgets import Policy
from riverbend.protocol.encoding import encode
from riverbend.protocol.owner_calls import ChainSummary, LedgerHeadDocument
from riverbend.transport.identity import Credentials


class Forgery:
    """The entries of the real history up to its first debit, to be extended and signed anew."""

    def __init__(self, cluster, history, path):
        self._credentials = Credentials(cluster.load_node_config("hospital-01-1"))
        # By commitment, for the debits that have other values than the real one.
        self.plaintexts = {}
        self._ca_path, self._path = history.ca_path, path
        codec, records = Codec(self._credentials.verifier), []
        for line in map(json.loads, history.ledger_path.read_text().splitlines()):
            if line.get("type") == "certificate":
                codec.read_certificate(line)
            elif "position" in line:
                records.append(read_record(codec, line))
        entries = [record.get_content() for record, _ in records]
        index = next(i for i, entry in enumerate(entries) if isinstance(entry, ledger.DebitEntry))
        self.prefix, self.debit, self.plaintext = entries[:index], entries[index], records[index][1]
        omitted_types = (ledger.LeaderEntry, ledger.EvidenceEntry)
        self.prefix = [entry for entry in self.prefix if not isinstance(entry, omitted_types)]
        *_, self.approval, self.integration = self.prefix
        *_, self.revocation = (e for e in entries if isinstance(e, ledger.DecisionEntry))

    def change_debit(self, **fields):
        return replace(self.debit, **fields)

    def build_policy(self, author="hospital-01-owner-1", **fields):
        return ledger.PolicyEntry(author, self.debit.dataset, self.debit.year, Policy(**fields))

    def verify_entries(self, entries, recovered=(), valueless=(), **head_fields):
        codec, record_hash, records = Codec(self._credentials.verifier), ledger.GENESIS_HASH, []
        for position, entry in enumerate(entries, 1):
            record = ledger.LedgerRecord(1, position, record_hash, 0, entry in recovered, entry)
            record_hash = ledger.compute_record_hash(encode(record))
            has_values = (
                hasattr(entry, "commitment")
                and hasattr(entry, "epsilon")
                and entry
                not in (
                    *recovered,
                    *valueless,
                )
            )
            plaintext = has_values and self.plaintexts.get(entry.commitment, self.plaintext)
            records.append((record, record_hash, plaintext or None))
        head_fields.setdefault("chain", ChainSummary(1, 1, len(entries), []))
        head = LedgerHeadDocument(
            position=len(entries), record_hash=record_hash, signed_at=0, **head_fields
        )
        signed_head = codec.write_field("head", self._credentials.sign("audit", encode(head)))
        lines = [{"type": "head", "head": signed_head}]
        lines += [write_record(codec, *record) for record in records]
        header = json.dumps({"format": LEDGER_FORMAT, "version": 1})
        self._path.write_text(header + "\n" + "".join(codec.format_lines(lines)))
        return verify_export(self._path, self._ca_path)
