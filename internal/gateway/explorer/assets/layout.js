// Decides where everything in the picture goes.
//
// The picture has a column for each base height, and not an axis of time. A reorg's new blocks all
// arrive at once, yet belong above the ones that they replace; and a column looks the same whether
// base blocks take ten seconds or ten minutes.

import {chain} from './network.js';
import {sum} from './parts.js';
import {forks, handOff} from './story.js';

const BARS_PER_COLUMN = 12; // in calm running; beyond that, one bar stands for several blocks
const MOST_BARS = 36; // of one tenure, however long the base chain stalls

const ROOMY = {column: 120, gutter: 14, card: 50, tenure: 92, handOff: 30};
const NARROW = {column: 92, gutter: 10, card: 50, tenure: 92, handOff: 24};

export function layOut(narrow) {
  const size = narrow ? NARROW : ROOMY;
  const blocksPerBase = Math.max(1, Math.round(chain.genesis.base.interval_ms / chain.status.block_interval_ms));
  const stride = Math.ceil(blocksPerBase / BARS_PER_COLUMN);
  const pitch = Math.min(size.column / 5, size.column / Math.ceil(blocksPerBase / stride));
  const {columns, spans, width} = placeColumns(size, stride, pitch);
  const branches = placeForks();
  const lanes = Math.max(1, ...branches.map(branch => branch.lane));

  const laneY = lane => 30 + lane * (size.card + 20);
  const tenuresY = laneY(lanes) + size.card + 26;
  const cards = new Map(chain.base.map(block => {
    const lane = branches.find(branch => branch.blocks.includes(block))?.lane ?? 0;
    return [block.hash, {block, lane, x: columns.get(block.height), y: laneY(lane), width: size.column - 6, height: size.card}];
  }));
  return {
    cards, spans, branches, stride, pitch, width, narrow,
    bars: spans.flatMap(span => span.bars),
    rows: {base: laneY(0), forks: laneY(1), tenures: tenuresY, floor: tenuresY + 146},
    height: tenuresY + 206,
  };
}

function placeColumns(size, stride, pitch) {
  const [lowest, highest] = [chain.base[0].height, chain.base.at(-1).height];
  // A tenure whose base block this gateway never saw stays with the one before it.
  let reached = -1;
  const byColumn = Map.groupBy(chain.tenures, tenure => (reached = Math.min(highest, Math.max(reached, tenure.base_height ?? -1))));

  const columns = new Map(), spans = [];
  let left = 20;
  for (let height = lowest; height <= highest; height++) {
    columns.set(height, left);
    let x = left;
    for (const tenure of byColumn.get(height) ?? []) {
      const began = handOff(tenure);
      if (began) x += size.handOff;
      const bars = cut(tenure, Math.max(stride, Math.ceil(tenure.blocks / MOST_BARS)));
      bars.forEach((bar, i) => { bar.x = x + i * pitch; });
      const width = Math.max(bars.length * pitch, size.tenure);
      spans.push({tenure, bars, x, width: width - 3, handOff: began && {...began, x: x - size.handOff / 2 - 1}});
      x += width;
    }
    left = Math.max(x, left + size.column) + size.gutter;
  }
  return {columns, spans, width: left + 24};
}

// cut divides a tenure into bars. A bar has no load if its blocks are too old to have been read.
function cut(tenure, stride) {
  const bars = [];
  const recent = [...chain.blocks.values()];
  for (let first = tenure.first_height; first <= tenure.last_height; first += stride) {
    const last = Math.min(first + stride - 1, tenure.last_height);
    const known = recent.filter(block => first <= block.height && block.height <= last);
    bars.push({first, last, load: known.length ? sum(known, block => block.transfer_count) / known.length : undefined});
  }
  return bars;
}

// placeForks gives each fork the highest lane that is free, from its parent to its tip.
function placeForks() {
  const busyUntil = [];
  return forks().map(fork => {
    const free = busyUntil.findIndex(height => height < fork.blocks[0].height - 1);
    const lane = free >= 0 ? free : busyUntil.length;
    busyUntil[lane] = fork.blocks.at(-1).height;
    return {...fork, lane: lane + 1};
  });
}
