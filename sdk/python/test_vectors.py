"""Holds quillway.py to the shared test vectors. python_test.go runs it."""

import json
import pathlib
import unittest
from types import SimpleNamespace

from quillway import Invalid, Network, Reader, Retired, UnknownRules, address, digest, expiry_after, fields, is_born_frozen, is_transaction, named_ref, parse_address, policy_address, policy_keys, read_transfer, unhex

folder = pathlib.Path(__file__).parent / "../../client/testdata"
vectors, money = (json.loads((folder / name).read_text(encoding="utf-8")) for name in ("vectors.json", "money.json"))
network, with_money = Network(vectors["genesis"]), Network(money["genesis"])


class Vectors(unittest.TestCase):
    def test_the_chain_id_and_addresses(self):
        self.assertEqual(network.chain_id.hex(), vectors["chain_id"])
        for key in vectors["keys"]:
            self.assertEqual(address(unhex(key["key"])), key["address"])
            self.assertEqual(parse_address(key["address"]).hex(), key["key"])
        for text in vectors["bad_addresses"]:
            self.assertRaises(Invalid, parse_address, text)

    def test_signing(self):
        seeds = {key["dev"]: unhex(key["seed"]) for key in vectors["keys"]}
        for p in (p for p in vectors["payments"] if p["from_dev"] in seeds):
            transfer = network.sign(seeds[p["from_dev"]], unhex(p["to"]), p["amount"], p["fee"], p["nonce"], p["valid_until"], unhex(p["memo"]), unhex(p["tag"]))
            self.assertEqual((transfer.hex(), network.id(transfer).hex()), (p["transfer"], p["id"]))

    def test_transfers(self):
        for chain, vector in [(network, v) for v in vectors["transfers"]] + [(with_money, v) for v in money["transfers"]]:
            try:
                verdict = chain.id(unhex(vector["transfer"])) and "valid"
            except Invalid as error:
                verdict = str(error)
            # libsodium is one of the stricter checkers that the page speaks of.
            self.assertEqual(verdict, "bad_signature" if "ZIP-215" in vector["name"] else vector["verdict"], vector["name"])

    def test_policies(self):
        for p in money["policies"]:
            self.assertEqual(address(policy_address(p["currency"], unhex(p["policy"]))), p["address"])
        for policy in money["bad_policies"]:
            self.assertRaises(Invalid, policy_keys, unhex(policy))

    def test_every_kind_of_transfer(self):
        for order in money["orders"]:
            self.assertEqual(with_money.id(unhex(order["transfer"])).hex(), order["id"], order["name"])
        for receipt in money["receipts"]:
            self.assertEqual(with_money.receipt(unhex(receipt["proof"]))["id"], receipt["id"])

    def test_pockets(self):
        pockets = json.loads((folder / "../../ledger/testdata/pockets.json").read_text(encoding="utf-8"))
        chain = Network(money["genesis"])
        chain.chain_id = unhex(pockets["chain_id"])
        for vector in pockets["transfers"]:
            self.assertEqual(chain.id(unhex(vector["transfer"])).hex(), vector["id"], vector["kind"])
        for vector in pockets["malformed"]:
            with self.subTest(vector["why"]):
                self.assertRaises(Invalid, read_transfer, unhex(vector["transfer"]))

    def test_refs_and_deadlines(self):
        refs = json.loads((folder / "../../ledger/testdata/refs.json").read_text(encoding="utf-8"))
        chain = Network(money["genesis"])
        chain.chain_id = unhex(refs["chain_id"])
        for v in refs["names"]:
            self.assertEqual(named_ref(unhex(v["account"]), v["name"]).hex(), v["ref"])
        for v in refs["transfers"]:
            t = fields(unhex(v["transfer"]))
            self.assertEqual((chain.id(unhex(v["transfer"])).hex(), t.ref.hex(), t.since, t.deadline_ms, t.is_close),
                             (v["id"], v.get("ref", ""), v.get("since", 0), v["deadline_ms"], v.get("close", False)))
        for v in refs["malformed"]:
            with self.subTest(v["why"]):
                self.assertRaises(Invalid, read_transfer, unhex(v["transfer"]))
        for v in refs["expiries"]:
            ends = expiry_after(SimpleNamespace(**v), v["interval_ms"], v["now_ms"], v["span_ms"])
            self.assertEqual(ends, {"valid_until": v["valid_until"], "deadline_ms": v["deadline_ms"]}, v["why"])

    def test_changes_of_keys(self) -> None:
        keys = json.loads((folder / "../../ledger/testdata/keys.json").read_text(encoding="utf-8"))
        chain = Network(money["genesis"])
        chain.chain_id = unhex(keys["chain_id"])
        for v in keys["transfers"]:
            self.assertEqual((chain.id(unhex(v["transfer"])).hex(), fields(unhex(v["transfer"])).generation), (v["id"], v["generation"]))
        for v in keys["malformed"]:
            with self.subTest(v["why"]):
                self.assertRaises(Invalid, read_transfer, unhex(v["transfer"]))
        self.assertRaises(Invalid, chain.id, unhex(keys["forged_approval"]))

    def test_bulk_transfers(self) -> None:
        bulk = json.loads((folder / "../../ledger/testdata/bulk.json").read_text(encoding="utf-8"))
        chain = Network(money["genesis"])
        chain.chain_id = unhex(bulk["chain_id"])
        for v in (v for signed in bulk["bulks"] for v in signed["block"]):
            t = fields(unhex(v["transfer"]))
            self.assertEqual((chain.id(unhex(v["transfer"])).hex(), t.to.hex(), t.amount, t.memo.hex()), (v["id"], v["to"], v["amount"], v["memo"]))
        for v in json.loads((folder / "../../ledger/testdata/payout.json").read_text(encoding="utf-8"))["parts"]:
            self.assertEqual(chain.id(unhex(v["transfer"])).hex(), v["id"])
        for v in bulk["malformed"]:
            with self.subTest(v["why"]):
                self.assertRaises(Invalid, read_transfer, unhex(v["transfer"]))

    def test_new_refs(self):
        chain = Network(money["genesis"])
        for case in json.loads((folder / "../internal/once/testdata/cases.json").read_text(encoding="utf-8"))["mint"]:
            chain.chain_id, at = unhex(case["chain"]), case.get("at")
            want = None if at is None else (at.get("height", 0), at.get("nonce", 0))
            mint_key = digest(*sorted(map(unhex, case["signatures"])))
            self.assertEqual(chain.minted_at(unhex(case["account"]), mint_key, case["text"]), want, case["name"])

    def test_accounts_in_another_currency(self):
        for vector in money["accounts"]:
            proof, key = unhex(vector["proof"]), unhex(vector["account"])
            if vector["proves"] is None:
                self.assertRaisesRegex(Invalid, "before the account's currency", with_money.balance, proof, key)
            else:
                self.assertLessEqual(vector["proves"].items(), ({"frozen": False} | with_money.balance(proof, key)).items())

    def test_a_transaction_cannot_pose_as_a_node(self):
        for outputs in (1, 2):
            pair = bytes(4) + b"\1" + bytes(36) + b"\1" + bytes(5) + bytes([outputs]) + bytes(8) + b"\3" + bytes(7)
            self.assertEqual((len(pair), is_transaction(pair)), (64, outputs == 1))

    def test_settings_may_name_who_is_joining(self):
        more = b"\6\0\0\0\1" + bytes(32) + b"\7" + b"n" * 32
        self.assertFalse(is_born_frozen(bytes(40) + len(more).to_bytes(4, "big") + more, bytes(32)))

    def test_a_saved_receipt_outlasts_a_reorg_above_its_anchor(self):
        saved = next(unhex(v["proof"]) for v in vectors["proofs"] if v["name"] == "final on the base chain before the retirement that it shows")
        r = Reader(saved)
        *_, header, _, _ = r.take(4), r.bytes(), r.number(4), r.path(), r.header(), r.certificate(), r.flag()
        old = network.settlement(r, header)[2]

        def reorg(kept, date=None):
            fork = old[:kept]
            for base in old[kept:]:
                fork.append(base[:4] + (digest(digest(fork[-1])) if fork else base[4:36]) + b"9" * 32 + (date or base[68:72]) + base[72:])
            return fork

        self.assertEqual(network.receipt(saved, reorg(3))["status"], "final")
        for fork in (reorg(0), reorg(3)[:5], reorg(3, b"\xff" * 4)):
            self.assertRaises(Retired, network.receipt, saved, fork)

    def test_proofs_of_the_present(self):
        status = json.loads((folder / "../../ledger/testdata/status.json").read_text(encoding="utf-8"))
        for vector in status["present"]:
            with self.subTest(vector["name"]):
                chain, proof, nonce = Network(status["genesis"]), unhex(vector["proof"]), unhex(status["nonce"])
                if vector["valid"]:
                    self.assertGreater(chain.newest(proof, nonce), 0)
                else:
                    self.assertRaises(Invalid, chain.newest, proof, nonce)

    def test_retired_keys_are_believed_by_base_heights(self):
        status = json.loads((folder / "../../ledger/testdata/status.json").read_text(encoding="utf-8"))
        chain = Network(status["genesis"])
        for vector in status["saved_receipts"]:
            with self.subTest(vector["name"]):
                saved, fork = unhex(vector["receipt"]), [unhex(header) for header in vector["fork"]]
                heights = {digest(digest(header)): i for i, header in enumerate(fork, status["genesis"]["base"]["height"] + 1)}
                self.assertRaises(Retired, chain.receipt, saved, fork)
                if vector["holds"]:
                    self.assertEqual(chain.receipt(saved, fork, heights)["status"], "final")
                else:
                    self.assertRaises(Retired, chain.receipt, saved, fork, heights)

    def test_only_a_change_of_proofs_stops_a_wallet(self):
        def least_fee(version):
            settings = version.to_bytes(4, "big") + bytes(8) + (7).to_bytes(8, "big")
            return network.least_fee(settings, SimpleNamespace(next_settings=digest(b"quillway/settings/v1", settings)))

        self.assertEqual([least_fee(5), least_fee(49)], [7, 7])
        self.assertRaises(UnknownRules, least_fee, 50)

    def test_proofs(self):
        for vector in (v for v in vectors["proofs"] if "after" not in v):  # it remembers no switches
            with self.subTest(vector["name"]):
                if "account" in vector:
                    check, about = network.balance, unhex(vector["account"])
                else:
                    check, about = network.receipt, [unhex(vector.get("trusted", ""))]
                if vector["proves"] is None:
                    with self.assertRaises(Invalid) as raised:
                        check(unhex(vector["proof"]), about)
                    self.assertIs(type(raised.exception), {"retired": Retired, "unknown_rules": UnknownRules}.get(vector.get("verdict"), Invalid))
                else:
                    self.assertLessEqual(check(unhex(vector["proof"]), about).items(), vector["proves"].items())


if __name__ == "__main__":
    unittest.main()
