// Which gateway a wallet turns to, and when. It is the twin of the Go client's package `choice`.
//
// A wallet is not told where its gateways are. But those of one region are about equally far from it, so when one has been
// lost, the wallet first tries one that is at another distance.

/** Below this round trip all gateways count as equally near, so that the order in which they were given decides. */
const AS_NEAR_MS = 20;
/** The distance of a gateway that has not answered a survey. */
const UNKNOWN = Number.MAX_SAFE_INTEGER;

/** How much longer than the quickest gateway the preferred one may take, and stay preferred. */
export const leewayMs = (quickestMs: number) => Math.max(AS_NEAR_MS - quickestMs, quickestMs / 4);

/** The first number from one on that stands for a gateway. Such numbers only rise. */
export const forwardTo = (from: number, gateway: number, count: number) =>
  from + ((gateway + count - (from % count)) % count);

/** Whether two gateways are so equally far that they may be in one place. */
const areNeighbours = (aMs: number, bMs: number) => Math.abs(aMs - bMs) < Math.max(AS_NEAR_MS, Math.min(aMs, bMs) / 4);

/** What one wallet knows of its gateways, which it names by their places in its list. */
export class Choice {
  /** Spreads the wallets of a lost region over the gateways of the next. */
  readonly #salt = Math.random();
  readonly #distancesMs: number[];
  /** The number of each gateway's last loss, or 0 if it has answered since. */
  readonly #losses: number[];

  constructor(readonly count: number) {
    this.#distancesMs = Array<number>(count).fill(UNKNOWN);
    this.#losses = Array<number>(count).fill(0);
  }

  /** Takes the time of a gateway's answer to a survey, if it gave one. */
  noteDistance(gateway: number, tookMs = UNKNOWN): void {
    this.#distancesMs[gateway] = tookMs;
  }

  /** A gateway has left a request unanswered, or has lost the chain. Its region may have too. It comes last until it answers again. */
  noteLost(gateway: number): void {
    this.#losses[gateway] = Math.max(...this.#losses) + 1;
  }

  noteAnswer(gateway: number): void {
    this.#losses[gateway] = 0;
  }

  isLost(gateway: number): boolean {
    return this.#losses[gateway]! > 0;
  }

  /** A gateway's distance, or 0 if that is not known. */
  tripMs(gateway: number): number {
    return this.#distancesMs[gateway] === UNKNOWN ? 0 : this.#distancesMs[gateway]!;
  }

  /** The next gateway in the list that is as far as this one, unless any such is lost. */
  neighbour(of: number): number | undefined {
    const isNear = (i: number) =>
      this.#distancesMs[i] !== UNKNOWN && areNeighbours(this.#distancesMs[i]!, this.#distancesMs[of]!);
    const near = this.#losses.map((_, step) => (of + step) % this.count).filter((i) => i !== of && isNear(i));
    return near.some((i) => this.isLost(i)) ? undefined : near[0];
  }

  /** Adds a gateway to those that a wallet has tried in one lap. Once that is all of them, it begins the next lap. */
  leave(lap: number[], gateway: number): number[] {
    const longer = [...lap.filter((i) => i !== gateway), gateway];
    return longer.length === this.count ? [gateway] : longer;
  }

  /**
   * The gateway to try after those of a lap. That is the nearest, but lost ones come last, and their neighbours before them. So a
   * lap reaches every gateway, whatever the others do. If the lap's are doubted, their neighbours count as those of lost ones.
   */
  after(lap: number[], isDoubted = false): number {
    const [last, distance] = [lap.at(-1)!, (i: number) => this.#distancesMs[i]!];
    const gone = this.#distancesMs.filter((_, i) => this.isLost(i) || (isDoubted && lap.includes(i)));
    const risk = (i: number) => {
      if (this.isLost(i) || distance(i) === UNKNOWN) return 2 + this.#losses[i]!;
      return gone.some((ms) => areNeighbours(ms, distance(i))) ? 1 : 0;
    };
    const band = (i: number) => Math.floor(distance(i) / AS_NEAR_MS);
    const left = this.#losses.map((_, step) => (last + 1 + step) % this.count).filter((i) => !lap.includes(i));
    const [best = last] = [...left].sort((a, b) => risk(a) - risk(b) || band(a) - band(b));
    const far = distance(best);
    if (far < AS_NEAR_MS || far === UNKNOWN || areNeighbours(far, distance(last))) return best;
    const alike = left.filter((i) => risk(i) === risk(best) && Math.abs(distance(i) - far) < AS_NEAR_MS / 2);
    return alike[Math.floor(this.#salt * alike.length)]!;
  }
}
