"""Holds quillway.py to the shared test vectors. python_test.go runs it."""

import json
import pathlib
import unittest

from quillway import Invalid, Network, Retired, UnknownRules, address, parse_address, unhex

vectors = json.loads((pathlib.Path(__file__).parent / "../../client/testdata/vectors.json").read_text(encoding="utf-8"))
network = Network(vectors["genesis"])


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
        for vector in vectors["transfers"]:
            try:
                verdict = network.id(unhex(vector["transfer"])) and "valid"
            except Invalid as error:
                verdict = str(error)
            # libsodium is one of the stricter checkers that the page speaks of.
            self.assertEqual(verdict, "bad_signature" if "ZIP-215" in vector["name"] else vector["verdict"], vector["name"])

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
