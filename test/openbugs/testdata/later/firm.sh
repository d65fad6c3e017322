# Shared by the scripts here: a small network with dollars and pesos, and a funded key "firm".
q() { "$quillway" "$@"; }
cents() { q balance "$1" --json 2>/dev/null | python3 -c 'import json,sys; print(json.load(sys.stdin).get("balance", 0))'; }
scene() {
  start_devnet --money --signers 4 --producers 2 --accounts 300 --block-interval 500ms --base-interval 3s "$@"
  export QUILLWAY_HOME=$scratch/wallet
  cd "$scratch"
  { q keys new firm &&
    q keys policy issuer --needed 2 dev:201 dev:202 dev:203 &&
    q keys policy freezer --needed 1 dev:204 dev:205 &&
    q send firm 90000USD --from dev:20 &&
    q send firm@MXN 90000MXN --from issuer --key dev:201 --key dev:202
  } >/dev/null || no_scene "the firm could not be funded"
}
people() { for name; do q keys new "$name" >/dev/null || no_scene "no key"; done; }
for_clients() { export GATEWAYS=$(net "','.join(gateways)") GENESIS=$scratch/net/genesis.json SDK=$project/sdk/typescript/dist/src; }
