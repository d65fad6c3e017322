// Asks for a pass, when a private network has refused a read.

import {followersPass} from './devnet.js';
import {html} from './dom.js';
import {chain, heldPass, holdPass} from './network.js';
import {sentence, toast} from './parts.js';

const PASS_FORM = /^([0-9a-f]{2}){114,2000}$/; // anything else might be a key, which must not be sent

// change starts the page afresh, so that nothing which the last pass read stays on it.
function change(pass) {
  holdPass(pass);
  location.reload();
}

function onsubmit(event) {
  event.preventDefault();
  const pass = event.target.elements.pass.value.trim().toLowerCase();
  if (PASS_FORM.test(pass)) change(pass);
  else toast('That is not a pass. Paste all that "quillway pass" wrote, and never a key.');
}

const asFollower = () => followersPass().then(change, error => toast(sentence(error.message)));

// passForm must never read as "there is nothing here".
export function passForm(problem) {
  return html('div.empty', html('h2', 'This needs a pass'), html('p.muted', sentence(problem.message)),
    html('form.actions.pass', {onsubmit},
      html('input', {name: 'pass', type: 'password', required: '', autocomplete: 'off', placeholder: 'Paste a pass', 'aria-label': 'A pass'}),
      html('button.primary', 'Read with it'),
      chain.status.devnet && html('button', {type: 'button', id: 'follow', onclick: asFollower}, "Read as the devnet's follower")));
}

export const passNote = () => heldPass() && html('button', {id: 'forget', onclick: () => change(undefined)}, 'Forget my pass');
