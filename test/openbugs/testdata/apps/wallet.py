from net import *
def wallet(net, gateways, cache, *args):
    """Runs a command with a cache of that name."""
    base = next(n.url for n in net.nodes if n.role == "base")
    env = dict(os.environ, QUILLWAY_GATEWAYS=",".join(g.url for g in gateways), QUILLWAY_GENESIS=net.genesis, QUILLWAY_BASE=base, XDG_CACHE_HOME=f"{SCRATCH}/{cache}")
    done = subprocess.run([os.environ.get("WALLET", QUILLWAY), *args], env=env, capture_output=True, text=True)
    say(cache, *args, "->", done.returncode, (done.stdout + done.stderr)[-600:])
    return done
def final(net, gateways, cache, payer):
    return wallet(net, gateways, cache, "send", "dev:1999", "250", "--from", f"dev:{payer}", "--shared-key", "--ref", f"r{time.time()}", "--wait", "final", "--timeout", "40s").returncode == 0
