# Sourced after lib.sh: a network that is founded by hand, with the service, and its successor as docs/operate/last-balances.md has it.
source "$here/common.sh"
build_go service
mkdir -p "$scratch/ts/node_modules/@tallyport"
ln -s "$project/sdk/typescript" "$scratch/ts/node_modules/@tallyport/quillway"
ln -s "$project/sdk/postgres" "$scratch/ts/node_modules/@tallyport/quillway-postgres"
ln -s "$project/sdk/postgres/node_modules/pg" "$scratch/ts/node_modules/pg"
cp "$here/service.mjs" "$scratch/ts"
go_service=$scratch/service ts_service="node $scratch/ts/service.mjs"
source "$here/net.sh"
nodes="base s1 p1 g1"
export QUILLWAY_GATEWAYS=http://127.0.0.1:8001 GATEWAYS=http://127.0.0.1:8001 GENESIS=$QUILLWAY_GENESIS
for n in 1 3; do echo "$("$q" keys show dev:$n),1000000"; done >balances.csv
found; start_all

refound() {
  stop s1 p1 g1
  for n in s1 p1 g1; do "$q" last-balances tip --config $n/config.toml --out $n.tip >>last.log 2>&1; done
  for n in g1 p1 s1; do [ -s last.csv ] || "$q" last-balances write ./*.tip --config $n/config.toml --out last.csv >>last.log 2>&1; done
  [ -s last.csv ] || no_scene "no last balances: $(tail -n 1 last.log)"
  stop base
  mkdir second && cd second && cp ../last.csv balances.csv || exit 2
  work=$PWD found --name second
  export QUILLWAY_GENESIS=$PWD/network/genesis.json GENESIS=$PWD/network/genesis.json
  start_all
}
