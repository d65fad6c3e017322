// The pages of fast blocks and of base blocks.

import {html} from './dom.js';
import {Problem, chain, get, statusOf} from './network.js';
import {
  ago, badge, blockLink, card, copyable, counted, date, duration, empty, facts, heading, link, number, pager, percent,
  producerLink, raw, short, sum, table,
} from './parts.js';
import {passForm} from './pass.js';
import {signerSet, weightBar} from './signers.js';
import {heldStill} from './still.js';
import {handOff} from './story.js';
import {progress, transferTable} from './transfers.js';

const PAGE = 25;

function blockTable(blocks, ...more) {
  return table(blocks, block => block.height,
    ['Height', block => blockLink(block.height)],
    ['Status', block => badge(statusOf(block.height))],
    ['Producer', block => block.height > 0 && producerLink(block.producer), 'wide'],
    ...more,
    ['Transfers', block => number(block.transfer_count), 'right'],
    ['Age', block => ago(block.time_ms), 'right.muted']);
}

export function newestBlocks(kept, blocks, ...more) {
  const ahead = ([shown]) => blocks[0]?.height > shown?.height && counted(blocks[0].height - shown.height, 'block');
  return heldStill(kept, blocks, rows => blockTable(rows, ...more), ahead);
}

export async function blocksPage(_, query, once) {
  const kept = await once('rows', () => ({}));
  const {blocks} = await get(`v1/blocks?${new URLSearchParams({limit: PAGE, before: query.get('before') ?? chain.status.height + 1})}`);
  const rows = newestBlocks(kept, blocks,
    ['Hash', block => html('code', short(block.hash)), 'wide'],
    ['Signers', block => block.certificate.signers.length, 'right.wide']);
  const oldest = kept.rows.at(-1).height;
  return [
    heading('Blocks', `One every ${duration(chain.status.block_interval_ms)}. No height is ever signed twice.`,
      pager(['Newest', query.has('before') && 'blocks'], ['Older', oldest > 0 && `blocks?before=${oldest}`])),
    html('section.card', rows),
  ];
}

export async function blockPage(height, query, once) {
  const block = await get(`v1/blocks/${encodeURIComponent(height)}`);
  const neighbours = pager(
    ['← Previous', block.height > 0 && `block/${block.height - 1}`],
    ['Next →', block.height < chain.status.height && `block/${block.height + 1}`]);
  const common = [
    ['Hash', copyable(block.hash)],
    ['Time', `${date(block.time_ms)} `, html('span.muted', `(${ago(block.time_ms)})`)],
    ['State root', copyable(block.state_root)],
  ];
  if (block.height === 0) return [heading('Block 0', 'The genesis.', neighbours), card('Details', undefined, facts(...common))];

  // A gateway may have dropped the transfers, or be rebuilding its index. The rest is still worth showing.
  const [set, {tenures: [tenure]}, transfers] = await Promise.all([
    once('signers', () => signerSet(block.height)),
    get(`v1/tenures?limit=1&before=${block.height + 1}`).catch(() => ({tenures: []})),
    blockTransfers(block, query, once).catch(problem => card('Transfers', undefined, problem.wantsPass ? passForm(problem) : empty('Not available here', problem.message))),
  ]);
  return [
    heading([`Block ${number(block.height)} `, badge(block.status)], undefined, neighbours),
    progress(block),
    card('Details', undefined, facts(...common,
      ['Parent', link(`block/${block.height - 1}`, html('code', block.parent))],
      ['Producer', producerLink(block.producer)],
      tenure && ['Tenure', describeTenure(tenure)],
      block.anchor && ['Anchor', 'Of block ', blockLink(block.anchor.height), ', in base block ', baseLink(block.anchor.base)])),
    certificate(block, set),
    transfers,
  ];
}

const baseLink = ({hash, height}) => link(`base/${hash}`, number(height));

function describeTenure(tenure) {
  const began = handOff(tenure);
  return [
    'Began at block ', blockLink(tenure.first_height),
    tenure.base_height !== undefined && [', under base block ', baseLink({hash: tenure.turn.base, height: tenure.base_height})],
    began && [', when ', began.from ? producerLink(began.from) : 'a producer', ` ${began.failure}`], '. ',
    tenure.orphaned && badge('orphaned'), ' ', tenure.adopted && badge('final', 'adopted'),
  ];
}

function certificate(block, set) {
  const signed = new Set(block.certificate.signers);
  const share = sum(set.signers.filter(signer => signed.has(signer.index)), signer => signer.weight) / set.total_weight;
  return card('Certificate', html('span.muted', `${signed.size} of ${counted(set.signers.length, 'signer')}, ${percent(share)} of weight`),
    weightBar(set, signed), raw('Header and certificate, in hex', block.signed));
}

async function blockTransfers(block, query, once) {
  if (block.transfer_count === 0) return card('Transfers', undefined, empty('None', 'A producer seals a block on time, with or without transfers.'));
  const from = Math.max(0, parseInt(query.get('from')) || 0);
  const at = position => `block/${block.height}?from=${position}`;
  if (from >= block.transfer_count) {
    return card('Transfers', undefined, empty('There are not that many', `This block has ${counted(block.transfer_count, 'transfer')}. `, link(at(0), 'See them from the first.')));
  }
  const {transfers} = await once('transfers', () => get(`v1/blocks/${block.height}/transfers?from=${from}&limit=${PAGE}`));
  return card('Transfers',
    html('div.actions',
      html('span.muted', `${number(from + 1)} to ${number(from + transfers.length)} of ${number(block.transfer_count)}`),
      pager(['Earlier', from > 0 && at(Math.max(0, from - PAGE))], ['Later', from + PAGE < block.transfer_count && at(from + PAGE)])),
    transferTable(transfers));
}

export async function basePage(hash) {
  const block = chain.base.find(block => block.hash === hash) ?? (await get('v1/base?limit=200')).blocks.find(block => block.hash === hash);
  if (!block) throw new Problem({code: 'not_found', detail: 'a gateway shows only the last 200 heights of the base chain'});
  const state = block.orphaned ? badge('orphaned') : badge('anchored', `${number(chain.status.base.height - block.height + 1)} deep`);
  return [
    heading([`Base block ${number(block.height)} `, state],
      block.orphaned && 'A heavier fork replaced it. Its anchors no longer count; the fast blocks of its tenures still do.'),
    card('Details', undefined, facts(
      ['Hash', copyable(block.hash)],
      ['Parent', link(`base/${block.parent}`, html('code', block.parent))],
      ['Time', date(block.time_ms)],
      ['Winner', producerLink(block.ranking[0])],
      ['Standbys', html('span.actions', block.ranking.slice(1).map(producerLink))],
      ['Anchors', block.anchors.length ? html('span.actions', block.anchors.map(anchor => blockLink(anchor.height))) : 'None'])),
    card('Commitments', undefined, block.commitments.length === 0 ? empty('None', "The parent's winner keeps its tenure.") : table(
      block.commitments, commitment => commitment.producer,
      ['Producer', commitment => producerLink(commitment.producer)],
      ['Landed', commitment => (commitment.late ? badge('pending', 'late') : 'on time')],
      ['Burn', commitment => number(commitment.burn), 'right'])),
  ];
}
