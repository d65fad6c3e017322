"""A network that is founded and run as docs/operate says."""
from net import *
import glob, itertools
os.chdir(SCRATCH)
PORTS = itertools.count(7100)


def q(*args, program=QUILLWAY, must=True, loud=False, cwd=None, timeout=200):
    done = subprocess.run([program, *map(str, args)], input="yes\n", stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, cwd=cwd, timeout=timeout)
    if loud:
        say("$ quillway", " ".join(map(str, args)).replace(SCRATCH, "")[:200], f"-> {done.returncode}\n" + done.stdout.strip()[:loud if loud > 1 else 900])
    if must and done.returncode:
        no_scene(f"{args[:2]}: {' '.join(done.stdout.split())[-900:]}")
    return done


class Member(Node):
    def __init__(self, net, role, name, *flags, program=QUILLWAY, history=None):
        self.name, self.role, self.dir, self.process = name, role, f"{net.dir}/{name}", None
        self.config, self.log, self.data, self.votes = f"{self.dir}/config.toml", f"{self.dir}.log", f"{self.dir}/data", f"{self.dir}/votes"
        self.address, admin, api = (f"127.0.0.1:{next(PORTS)}" for _ in range(3))
        self.admin, self.url = f"http://{admin}", f"http://{api if role in ('gateway', 'base') else admin}"
        self.bucket = history or f"{net.dir}/{name}-bucket"
        own = dict(base=["--api", api], signer=["--name", name], producer=[], gateway=["--api", api, "--history", self.bucket])[role]
        if role != "base":
            own += ["--address", self.address, "--listen", self.address, "--admin", admin, "--base-url", net.base.url]
        q("init", role, "--dir", self.dir, *own, *flags, program=program)
        self.descriptor = f"{self.dir}/{role}.{'toml' if role == 'gateway' else 'json'}"
        self.key = re.search(r"[0-9a-f]{64}", open(self.descriptor).read())[0]

    def well(self):
        return self.doctor().returncode == 0


class Founded:
    def __init__(self, name="net", signers=4, producers=1, program=QUILLWAY, csv=None, flags="--min-fee 1 --reserve 10", pace="--block-interval 50ms --base-interval 500ms", buckets=(None, None)):
        self.dir = f"{SCRATCH}/{name}"
        os.mkdir(self.dir)
        os.environ.get("KEEP") or sh("mount", "-t", "tmpfs", "-o", "size=4G", "none", self.dir)
        self.base = Member(self, "base", "base", program=program)
        self.signers = [Member(self, "signer", f"s{i}", program=program) for i in range(signers)]
        self.producers = [Member(self, "producer", f"p{i}", program=program) for i in range(producers)]
        self.gateways = [Member(self, "gateway", n, program=program, history=b) for n, b in zip(("east", "west", "south"), buckets)]
        self.csv, self.genesis = csv or f"{self.dir}/balances.csv", f"{self.dir}/network/genesis.json"
        csv or open(self.csv, "w").write(f"{key('treasury')},1000000000\n")
        q("genesis", "--name", name, "--balances", self.csv, "--out", f"{self.dir}/network", *flags.split(), *pace.split(),
          *[(f"{n.name}=" if n.role in ("gateway", "producer") else "") + n.descriptor for n in self.nodes], program=program)
        for n in self.nodes:
            self.equip(n)
        self.use()

    members = property(lambda self: self.signers + self.producers + self.gateways)
    nodes = property(lambda self: [self.base] + self.members)

    def use(self):
        os.environ.update(QUILLWAY_GATEWAYS=",".join(g.url for g in self.gateways), QUILLWAY_GENESIS=self.genesis)

    def equip(self, n):
        for file in glob.glob(f"{self.dir}/network/*"):
            shutil.copy(file, n.dir)
        if n.role == "gateway":
            n.bucket == "none" or n.set("window", "'1MB'", "archive")
            n.edit(lambda text: text + "".join(open(g.descriptor).read() for g in self.gateways if g is not n))
        return n

    def start(self, program=QUILLWAY):
        for n in self.nodes:
            n.running() or n.start(program)
        need(90, "the network to start", lambda: all(g.ready() for g in self.gateways))
        return self

    def propose(self, *flags, program=QUILLWAY):
        folder = tempfile.mkdtemp(dir=self.dir)
        q("settings", "propose", *flags, cwd=folder, program=program)
        for s in self.signers:
            s.running() and q("settings", "approve", "proposal.json", "--config", s.config, cwd=folder, program=program)
        return [f"{folder}/proposal.json", *glob.glob(f"{folder}/*.approval")]

    def change(self, *flags, **how):
        return q("settings", "submit", *self.propose(*flags), **how)

    def archived(self, height):
        need(120, f"block {height} to be archived", lambda: all(g.metric("archive_height") >= height for g in self.gateways if g.running()))

    def dropped(self, height):
        need(120, f"block {height} to leave the disks", lambda: all(n.metric("chain_first_body_height") > height for n in self.members if n.running()))

    def tip(self, n, **how):
        q("last-balances", "tip", "--config", n.config, "--out", f"{n.dir}.tip", **how)
        return f"{n.dir}.tip"


def key(name):
    q("keys", "new", name.split("@")[0], must=False)
    return re.search(r"qw1\w+", q("keys", "show", name).stdout)[0]


def pay(to, amount, *flags, **how):
    return q("send", key(to), amount, "--from", "treasury", *flags, **how)


def rebuild(gateway):
    """last-balances.md, step 2: an empty folder with its key, bucket and balances.bin; start it once, and stop it."""
    shutil.rmtree(gateway.data)
    gateway.start()
    time.sleep(3)
    gateway.stop()


def paid_in(csv, name):
    found = os.path.exists(csv) and re.search(rf"(?m)^{key(name)},(\d+)", open(csv).read())
    return int(found[1]) if found else 0


def write(node, tips, lost, *flags):
    return q("last-balances", "write", *tips, "--config", node.config, "--lost", lost, *flags, must=False, loud=500)


def last_balances(nodes, tips, lost, *flags):
    """Step 3 to the letter: on the node with the highest block, then on each of that height, and then give up what the command says."""
    heights = [json.load(open(t))["height"] for t in tips]
    for node in [n for n, h in zip(nodes, heights) if h == max(heights)]:
        if (done := write(node, tips, lost, *flags)).returncode == 0:
            return
    after = re.search(r"--give-up-after (\d+)", done.stdout)
    after and write(node, tips, lost, *flags, "--give-up-after", after[1])
