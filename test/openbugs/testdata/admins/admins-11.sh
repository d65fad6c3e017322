#!/usr/bin/env bash
# TypeScript's history rounds a valid_until above 2^53.
source "$(dirname "$0")/../lib.sh"
start_devnet --signers 1 --producers 1 --accounts 10
gateway=$(net "gateways[0]")
"$quillway" send dev:2 100 --from dev:1 --valid-for "$(control && echo 1000 || echo 4611686018427387905)" >/dev/null || no_scene "nothing was paid"
read -r signed given < <(node --input-type=module - "$project/sdk/typescript" "$gateway" "$scratch/net/genesis.json" <<'JS'
import { readFileSync } from "node:fs";
const [sdk, gateway, genesis] = process.argv.slice(2);
const entry = JSON.parse(readFileSync(`${sdk}/package.json`)).exports["."];
const { Client, Genesis, PrivateKey } = await import(`${sdk}/${entry.default ?? entry.import ?? entry}`);
const client = new Client({ gateways: [gateway], genesis: new Genesis(readFileSync(genesis, "utf8")) });
const { address } = PrivateKey.dev(2);
const reply = await (await fetch(`${gateway}/v1/accounts/${address}/transfers`)).text();
console.log(reply.match(/"valid_until":"?(\d+)/)[1], String(BigInt((await client.history(address)).transfers[0].valid_until)));
JS
) || no_scene "no history"
[ "$given" = "$signed" ] || broken "the transfer has $signed, and history gives $given"
holds "it is exact"
