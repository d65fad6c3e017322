// Draws the base chain with its forks, the tenures that it elected, and their fast blocks.

import {html, svg} from './dom.js';
import {layOut} from './layout.js';
import {chain, statusOf} from './network.js';
import {FINAL_DEPTH, counted, duration, icon, number, producerColour, producerName} from './parts.js';
import {adoptions} from './story.js';

const TENURE_HEIGHT = 28;
const TALLEST_BAR = 58;
const SHORTEST_BAR = 14;
const LETTER_WIDTH = 6.6; // generous, to tell whether a label fits without drawing it

const phone = matchMedia('(max-width: 720px)');

export function picture() {
  if (chain.base.length === 0) return html('p.empty.muted', 'Waiting for the base chain.');
  const plan = layOut(phone.matches);
  const drawing = svg('svg', {width: plan.width, height: plan.height, role: 'group', 'aria-label': 'The base chain, tenures and fast blocks'},
    svg('g', plan.spans.map(span => election(plan, span))),
    svg('g', [...plan.cards.values()].map(card => baseLink(plan, card))),
    svg('g', plan.branches.map(branch => forkLabel(plan, branch))),
    svg('g', [...plan.cards.values()].map(card => baseCard(plan, card))),
    svg('g', adoptions().map(run => adoption(plan, run))),
    svg('g', plan.spans.map(span => [tenure(plan, span), span.handOff && handOff(plan, span)])),
    svg('g', bars(plan)),
    svg('g', ranges(plan)));
  return html('div.picture', rowLabels(plan), html('div.scroller', {tabindex: 0}, drawing));
}

function rowLabels({rows, height, stride, narrow}) {
  const x = narrow ? 12 : 20;
  const label = (y, [first, second], note) => (narrow
    ? [svg('text.strong', {x, y}, first), svg('text.strong', {x, y: y + 15}, second)]
    : [svg('text.strong', {x, y}, [first, second].join(' ').trim()), svg('text', {x, y: y + 16}, note)]);
  return svg('svg.rows', {width: narrow ? 66 : 132, height, 'aria-hidden': true},
    label(rows.base + 21, ['Base', 'chain'], `one every ${duration(chain.genesis.base.interval_ms)}`),
    label(rows.forks + 21, ['Forks'], 'that lost'),
    label(rows.tenures + (narrow ? 18 : 10), ['Tenures'], 'who produces'),
    label(rows.floor - 22, ['Fast', 'blocks'], stride > 1 ? `${stride} to a bar` : `one every ${duration(chain.status.block_interval_ms)}`));
}

function baseCard(plan, {block, x, y, width, height}) {
  const depth = chain.status.base.height - block.height + 1;
  const state = block.orphaned ? 'orphaned' : depth >= FINAL_DEPTH ? 'final' : 'anchored';
  const anchored = Math.max(0, ...block.anchors.map(anchor => anchor.height));
  const winner = block.ranking[0];
  return svg(`a.base.${state}`, {'data-key': block.hash, href: `#/base/${block.hash}`},
    svg('title', `Base block ${number(block.height)}, ${block.orphaned ? 'orphaned' : `${depth} deep`}, won by ${producerName(winner)}`),
    !block.orphaned && depth > 0 && svg('text.depth', {x: x + width / 2, y: y - 9}, depth === 1 ? 'tip' : `${depth} deep`),
    svg('rect', {x, y, width, height, rx: 9}),
    svg('text.strong', {x: x + 10, y: y + 20}, number(block.height)),
    svg(`circle.dot.${producerColour(winner)}`, {cx: x + width - 12, cy: y + 15.5, r: 4}),
    !plan.narrow && svg('text.name.end', {x: x + width - 20, y: y + 19.5}, producerName(winner, letters(width - 34 - 9 * number(block.height).length))),
    anchored > 0 && icon('anchor', {x: x + 9, y: y + 29, width: 12, height: 12}),
    anchored > 0 && svg('text.covers', {x: x + 25, y: y + 39}, fit(width - 28, `up to ${number(anchored)}`, number(anchored), 'anchor')),
    anchored === 0 && svg('text', {x: x + 10, y: y + 39}, 'no anchor'));
}

function baseLink(plan, card) {
  const parent = plan.cards.get(card.block.parent);
  if (!parent) return undefined;
  const [x, y] = [parent.x + parent.width, parent.y + parent.height / 2];
  const toY = card.y + card.height / 2;
  const bend = card.x - 10;
  const d = y === toY ? `M${x} ${y}H${card.x}` : `M${x} ${y}H${bend - 8}q8 0 8 8V${toY - 8}q0 8 8 8H${card.x}`;
  return svg(`path.link.${card.block.orphaned ? 'orphaned' : ''}`, {'data-key': card.block.hash, d});
}

function forkLabel(plan, {blocks}) {
  const last = plan.cards.get(blocks.at(-1).hash);
  const x = last.x + last.width + 42; // past the line down from the next column
  return svg('g.reorg', {'data-key': last.block.hash},
    svg('text.strong', {x, y: last.y + 22}, 'Reorg'),
    svg('text', {x, y: last.y + 37}, `${blocks.length} deep`));
}

// election joins a tenure to the base block that elected it.
function election(plan, {tenure, x}) {
  const card = plan.cards.get(tenure.turn.base);
  const previous = chain.tenures[chain.tenures.indexOf(tenure) - 1];
  if (!card || previous?.turn.base === tenure.turn.base) return undefined;
  const [fromX, fromY, toY] = [card.x + 12, card.y + card.height, plan.rows.tenures];
  return svg(`path.election.${producerColour(tenure.producer)}`, {
    'data-key': tenure.first_height, d: `M${fromX} ${fromY}V${toY - 22}C${fromX} ${toY - 8} ${x + 12} ${toY - 14} ${x + 12} ${toY}`,
  });
}

function tenure(plan, {tenure, x, width}) {
  const y = plan.rows.tenures;
  const name = producerName(tenure.producer);
  const label = producerName(tenure.producer, letters(width - 22));
  return svg(`a.tenure.${producerColour(tenure.producer)}.${tenure.orphaned ? 'orphaned' : ''}`,
    {'data-key': tenure.first_height, href: `#/block/${tenure.first_height}`},
    svg('title', `${name} made ${counted(tenure.blocks, 'block')} from ${number(tenure.first_height)} on`),
    svg('rect', {x, y, width, height: TENURE_HEIGHT, rx: 7}),
    svg('circle.dot', {cx: x + 12, cy: y + TENURE_HEIGHT / 2, r: 4}),
    svg('text.name', {x: x + 21, y: y + 18}, label));
}

function handOff(plan, {tenure, handOff: {x, gapMs, from, failure}}) {
  const room = Math.min(...plan.spans.map(other => Math.abs(other.handOff?.x - x) || Infinity));
  const y = plan.rows.tenures + TENURE_HEIGHT / 2;
  const label = fit(room - 12, gapMs && `Hand-off · ${duration(gapMs)}`, 'Hand-off');
  const width = label.length * LETTER_WIDTH + 8;
  const left = Math.max(20, Math.min(x - width / 2, plan.width - width - 4));
  return svg('a.handoff', {'data-key': `to ${tenure.first_height}`, href: `#/block/${tenure.first_height}`},
    svg('title', `${from ? producerName(from) : 'A producer'} ${failure}, and the signers passed the turn on`),
    svg('path.gap', {d: `M${x} ${plan.rows.floor - TALLEST_BAR}V${plan.rows.floor + 34}`}),
    svg('circle', {cx: x, cy: y, r: 11}),
    icon('handoff', {x: x - 6.5, y: y - 6.5, width: 13, height: 13}),
    svg('rect', {x: left, y: plan.rows.floor + 34, width, height: 20, rx: 10}),
    svg('text.strong.middle', {x: left + width / 2, y: plan.rows.floor + 48}, label));
}

// adoption frames the blocks of orphaned tenures, with an arrow from the tenure that built on them.
function adoption(plan, {tenures, adopter, fastBlocks, transfers}) {
  const spans = plan.spans.filter(span => tenures.includes(span.tenure));
  if (spans.length === 0) return undefined;
  const [left, right] = [spans[0].x - 6, spans.at(-1).x + spans.at(-1).width + 6];
  const top = plan.rows.tenures + TENURE_HEIGHT + 16;
  const kept = counted(fastBlocks, 'block');
  const all = transfers ? `${kept}, ${counted(transfers, 'transfer')}` : kept;
  const by = adopter && `Adopted by ${producerName(adopter.producer)}`;
  const label = adopter
    ? fit(right - left - 32, `${by}: ${all}, none reversed`, `${by}: ${all}`, `${by}: ${kept}`, by, 'Adopted')
    : fit(right - left - 16, `Still confirmed: ${kept} to be adopted`, 'To be adopted');
  const heir = plan.spans.find(span => span.tenure === adopter);
  return svg(`g.adoption.${adopter ? 'done' : 'awaited'}`, {'data-key': tenures[0].first_height},
    svg('rect', {x: left, y: top, width: right - left, height: plan.rows.floor + 6 - top, rx: 9}),
    svg('text.strong.end', {x: right - 10, y: top + 20}, label),
    heir && svg('path', {d: `M${heir.x + 12} ${top - 16}V${top + 8}q0 8-8 8H${right + 1}m5-4-5 4 5 4`}));
}

function bars(plan) {
  const busiest = Math.max(1, ...plan.bars.map(bar => bar.load ?? 0));
  return plan.bars.map(({first, last, load, x}) => {
    const height = SHORTEST_BAR + (TALLEST_BAR - SHORTEST_BAR) * (load ?? 0) / busiest;
    const status = statusOf(last);
    const name = first === last ? `Block ${number(last)}` : `Blocks ${number(first)} to ${number(last)}`;
    const held = load === undefined ? '' : `, ${counted(Math.round(load), 'transfer')}${first === last ? '' : ' each'}`;
    return svg(`a.bar.${status}.${load === undefined ? 'unread' : ''}`, {'data-key': first, href: `#/block/${last}`, tabindex: -1},
      svg('title', `${name}: ${status}${held}`),
      svg('rect', {x, y: plan.rows.floor - height, width: plan.pitch - 3, height, rx: 2.5}));
  });
}

// ranges underline the final, anchored and confirmed blocks, and say how far each reaches.
function ranges(plan) {
  const y = plan.rows.floor + 12;
  const reach = {final: chain.status.final_height, anchored: chain.status.anchored_height, confirmed: chain.status.height};
  return [...Map.groupBy(plan.bars, bar => statusOf(bar.last))].map(([status, run]) => {
    const [left, right] = [run[0].x, run.at(-1).x + plan.pitch - 3];
    const newest = status === 'confirmed'; // it has the margin to write in, however few its blocks
    const label = fit((newest ? plan.width : right) - left - 6, `${status} to ${number(reach[status])}`, status);
    return svg(`g.range.${status}`, {'data-key': status},
      svg('path', {d: `M${left + 1} ${y}H${right - 1}`}),
      svg(`text.strong.${newest ? '' : 'end'}`, {x: newest ? left + 6 : right - 6, y: y + 16}, label));
  });
}

const letters = width => Math.floor(width / LETTER_WIDTH);

// fit returns the first label that has room, if any has.
const fit = (width, ...labels) => labels.find(label => label && label.length * LETTER_WIDTH <= width) ?? '';
