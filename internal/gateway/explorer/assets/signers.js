// The pages of the signers, and of the evidence against those who lied.

import {html, svg} from './dom.js';
import {chain, get, recentBlocks} from './network.js';
import {
  QUORUM, badge, blockLink, card, copyable, counted, empty, facts, heading, link, number, percent, producerLink, raw, short, stat,
  table, untrusted,
} from './parts.js';

const WATCHED_BLOCKS = 40;
const LIARS_TOLERATED = 2 * QUORUM - 1; // what any two quorums share

// signerSet returns the set that signs a height, or by default the next one, heaviest first.
export async function signerSet(height) {
  const set = await get(height ? `v1/signers?height=${height}` : 'v1/signers');
  set.signers.sort((a, b) => b.weight - a.weight || a.index - b.index);
  return set;
}

// weightBar lays the weights end to end, those that signed first, against the mark that they must reach.
export function weightBar(set, signed, label = 'The weight that signed') {
  let x = 0;
  const pieces = set.signers.toSorted((a, b) => signed.has(b.index) - signed.has(a.index)).map(signer => {
    const share = signer.weight / set.total_weight;
    x += share;
    return svg(`rect.${signed.has(signer.index) ? 'signed' : ''}.${share < 0.01 ? 'sliver' : ''}`,
      {x: `${100 * (x - share)}%`, y: 4, width: `${100 * share}%`, height: 28},
      svg('title', `${signer.name}: ${percent(share)}`));
  });
  const mark = `${100 * QUORUM}%`;
  return html('div.weights', svg('svg', {width: '100%', height: 54, role: 'img', 'aria-label': `${label}, against the 70% needed`},
    pieces, svg('line', {x1: mark, x2: mark, y1: 0, y2: 38}), svg('text', {x: mark, y: 52}, '70% needed')));
}

export async function signersPage(_, query, once) {
  const set = await once(`signers ${chain.status.signer_epoch}`, signerSet);
  const since = set.switches.findLast(block => block.changes_signers)?.height ?? 0;
  const blocks = recentBlocks(WATCHED_BLOCKS).filter(block => block.height > since);
  const certificates = blocks.map(block => new Set(block.certificate.signers));
  const filter = query.get('q') ?? '';
  const missing = new Set(chain.status.missing_signers);
  const shown = set.signers.filter(signer => signer.name.toLowerCase().includes(filter.toLowerCase()) || signer.key.startsWith(filter))
    .sort((a, b) => missing.has(b.index) - missing.has(a.index));
  const oninput = event => location.replace(`#/signers?${new URLSearchParams({q: event.target.value})}`);
  return [
    heading('Signers', 'Each checks every block for itself, and signs one block per height, ever.'),
    html('div.stats',
      stat('Signers', number(set.signers.length), since ? [`set ${set.generation}, since block `, blockLink(since)] : 'the founding set'),
      stat('Fewest to confirm', fewest(set, weight => 10 * weight >= 7 * set.total_weight), 'with 70% of weight'),
      stat('Fewest to stall', fewest(set, weight => 10 * weight > 3 * set.total_weight), 'with over 30%'),
      stat('Fewest to fork', fewest(set, weight => 10 * weight >= 4 * set.total_weight), `with ${Math.round(100 * LIARS_TOLERATED)}%, all lying`)),
    !chain.status.halted && attendance(set, missing),
    blocks.length > 0 && card('The newest certificate', html('span.muted', 'Block ', blockLink(blocks.at(-1).height)), weightBar(set, certificates.at(-1))),
    card('Members', html('input', {type: 'search', value: filter, oninput, placeholder: 'Name or key', 'aria-label': 'Filter the signers'}),
      html('p.note.muted', 'A certificate is closed once it has 70%, so a signer that is missing from one may only be further away.'),
      shown.length === 0 ? empty('No such signer', 'No name or key matches.') : table(shown, signer => signer.key,
        ['Name', signer => untrusted(signer.name), 'clipped'],
        ['Now', signer => (missing.has(signer.index) ? badge('orphaned', 'missing') : html('span.muted', chain.status.halted ? '–' : 'ready'))],
        ['Key', signer => html('code', {title: signer.key}, short(signer.key)), 'wide'],
        ['Weight', signer => number(signer.weight), 'right.wide'],
        ['Share', signer => percent(signer.weight / set.total_weight), 'right'],
        [`Last ${counted(blocks.length, 'block')}`, signer => presence(certificates.map(signed => signed.has(signer.index))), 'right'])),
  ];
}

// attendance goes by what the signers tell the gateway now. The last certificates of a chain that has stopped are full of those who then died.
function attendance(set, missing) {
  const ready = set.signers.filter(signer => !missing.has(signer.index));
  const weight = ready.reduce((sum, signer) => sum + signer.weight, 0);
  const enough = 10 * weight >= 7 * set.total_weight;
  const share = Math.floor(1000 * weight / set.total_weight) / 1000; // so that less than a quorum never reads as 70%
  return card('Ready to sign now', enough ? badge('final', 'a quorum') : badge('orphaned', 'no quorum'),
    html('p.note.attendance', html('b', `${percent(share)} of the weight is ready, and blocks need 70%. `),
      missing.size === 0 ? 'Nobody is missing.' : `${counted(missing.size, 'signer')} cannot vote, or cannot be reached from this gateway.`),
    weightBar(set, new Set(ready.map(signer => signer.index)), 'The weight that is ready'));
}

// fewest counts the heaviest signers that it takes to have enough weight.
function fewest(set, enough) {
  let weight = 0;
  return 1 + set.signers.findIndex(signer => enough(weight += signer.weight));
}

// presence is two paths and not a mark for each block, since there may be hundreds of signers.
function presence(signed) {
  const marks = wanted => signed.map((did, i) => (did === wanted ? `M${5 * i + 2} 0v14` : '')).join('');
  const count = signed.filter(Boolean).length;
  return html('span.presence',
    svg('svg', {viewBox: `0 0 ${5 * WATCHED_BLOCKS} 14`, preserveAspectRatio: 'none', 'aria-hidden': true},
      svg('path', {d: marks(false)}), svg('path.signed', {d: marks(true)})),
    html('span', count));
}

const CHARGES = {
  propose: 'Two proposals in one turn',
  pledge: 'Two pledges in one turn',
  lock: 'Two locks in one turn',
  sign: 'Two signatures at one height',
  rival: 'A rival certified block',
  mandate: 'A mandate that contradicts its base block',
};

const VERDICTS = {
  contradicts_final: 'It contradicts a final block, and so changes nothing.',
  forks_above_final: 'It forks above the final height, so this gateway serves only what is final.',
  untraced: 'Where it forks is not yet known.',
};

export async function evidencePage(_, query, once) {
  const [{evidence}, set] = await Promise.all([get('v1/evidence'), once(`signers ${chain.status.signer_epoch}`, signerSet)]);
  const names = new Map(set.signers.map(signer => [signer.key, signer.name]));
  const culprit = key => (names.has(key) ? link(`signers?q=${key}`, untrusted(names.get(key))) : producerLink(key));
  return [
    heading('Evidence', 'Whoever signs two things where the rules allow one has signed the proof of it. Every node keeps such proofs and passes them on.'),
    evidence.length === 0 && html('section.card', empty('Nobody has been caught lying', 'This gateway holds no evidence.')),
    evidence.toSorted((a, b) => b.height - a.height).map(proof => card(CHARGES[proof.kind] ?? proof.kind, badge('orphaned', `${number(proof.convicted.length)} convicted`),
      facts(
        proof.convicted.length > 0 && ['Convicted', html('span.actions', proof.convicted.map(culprit))],
        proof.verdict && ['Verdict', VERDICTS[proof.verdict]],
        proof.kind === 'mandate' ? ['Base block', link(`base/${proof.turn.base}`, html('code', proof.turn.base))] : ['Height', blockLink(proof.height)],
        ...proof.hashes.map((hash, i) => [proof.kind === 'mandate' ? ['Ranking signed', 'True ranking'][i] : ['One', 'The other'][i], copyable(hash)])),
      raw('The proof, in hex', proof.raw))),
  ];
}
