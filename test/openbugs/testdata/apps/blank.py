"""The scene of storage-14: every copy of the old heads is lost."""
from net import *
import collections
def lose(early):
    net = Net("--signers 1 --producers 1 --gateways 2 --accounts 2000 --block-interval 50ms --base-interval 500ms --history-window 1MB")
    [signer], [producer] = net.signers, net.producers
    for node in net.members:
        node.set("trace_blocks", 20)
    net.start()
    early(net)
    net.load(net.gateways, 50, 8)
    need(120, "256 blocks to be only in the buckets", lambda: all(n.metric("chain_first_body_height") > 256 for n in net.members))
    net.old = transfers_in(net.gateways[0], 1, 255)[::10]
    replace_disk(producer) or no_scene("the producer did not come back")
    time.sleep(10)
    net.tip, lost = producer.height(), net.gateways + [signer]
    for node in lost:
        node.kill()
    for node in lost:
        shutil.rmtree(node.data)
        if node.role == "gateway":
            os.rename(node.bucket, node.bucket + ".old")
    return net, lost
def show(net, what, **sets):
    say("==", what, "signer keeps from", net.signers[0].metric("chain_first_body_height"), net.signers[0].alarms())
    for g in net.gateways:
        def ask(t):
            s, r = g.get(f"/v1/transfers/{t['id']}/receipt", 3)
            return s if s == 200 else f"{s} {r.get('code')}"
        say(g.name, "runs", g.running(), "ready", g.ready(), "at", g.height(), "archive", g.metric("archive_height"), "disk", g.metric("chain_first_body_height"), g.alarms(),
            {k: dict(collections.Counter(map(ask, v[:12]))) for k, v in sets.items()}, g.last_words()[-330:])
def passed(early):
    net, lost = lose(early)
    for node in lost:
        node.role == "gateway" and node.set("lost", f'["1-{net.tip}"]', "archive")
        node.start()
    need(90, "archiving", lambda: all(g.metric("archive_height") > net.tip and g.ready() for g in net.gateways))
    first = net.gateways[0].height()
    net.load(net.gateways, 50, 4).wait()
    last = net.gateways[0].height()
    net.new = transfers_in(net.gateways[0], first, last)[::10]
    need(90, "pruning", lambda: all(n.metric("chain_first_body_height") > last for n in net.members))
    say("lost 1 -", net.tip, "new", first, last)
    return net
def well(g): return g.ready() and g.metric("archive_height") > g.height() - 250
