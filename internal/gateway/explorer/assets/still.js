// Keeps the rows of a live table from moving while a reader may be aiming at one.

import {html} from './dom.js';
import {chain} from './network.js';

const SLOW_MS = 2000; // between blocks, in which a finger can find its row

// heldStill draws the newest rows, unless the table is under the pointer or has the focus. A finger gives no warning, so on a touch
// screen a full table moves only when asked, unless blocks are slow. kept is its memory for one visit, and kept.rows is what it drew.
// ahead says in words how far the newest rows are beyond those, if they are.
export function heldStill(kept, rows, draw, ahead) {
  const isTouched = matchMedia('(pointer: coarse)').matches; // where a tap leaves :hover behind
  const byTouch = isTouched && chain.status.block_interval_ms < SLOW_MS;
  const isAimedAt = !isTouched && document.querySelector('.newest .table:hover') || document.querySelector('.newest .table :focus-visible');
  const isHeld = kept.rows?.length > 0 && (isAimedAt || byTouch && kept.rows.length >= rows.length);
  if (!isHeld) kept.rows = rows;
  const newer = ahead(kept.rows);
  const onclick = () => { kept.rows = undefined; };
  return html('div.newest', draw(kept.rows),
    html('p.held.muted', byTouch ? html('button', {onclick}, `Show the newest${newer ? `, ${newer} on` : ''}`)
      : newer && `Held still while you point at it. The newest is ${newer} on.`));
}
