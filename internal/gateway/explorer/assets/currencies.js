// The page of the currencies.

import {html} from './dom.js';
import {get} from './network.js';
import {blockLink, card, facts, heading, link, money, stat} from './parts.js';

export async function currenciesPage() {
  const {height, currencies} = await get('v1/currencies');
  const {currencies: terms} = await get(`v1/settings?height=${height + 1}`);
  return [
    heading('Currencies', ['Each address holds one currency, for good. These are the books after block ', blockLink(height), '.']),
    currencies.map(books => currencyCard({...terms[books.number], ...books})),
  ];
}

function currencyCard(currency) {
  const amount = value => money(value, currency);
  const role = (account, power, otherwise) => (account ? [link(`account/${account}`, html('code', account)), html('p.muted', power)] : html('span.muted', otherwise));
  return card(currency.code || 'Unnamed', html('span.muted', `Currency ${currency.number}, with ${currency.decimals} decimal${currency.decimals === 1 ? '' : 's'}`),
    html('div.stats.books',
      stat('In circulation', amount(currency.circulating), 'frozen accounts included'),
      stat('Not issued', amount(currency.unissued), 'held by the issuer'),
      stat('Fees paid', link(`account/${currency.network_account}`, amount(currency.fees)), 'to the network, which cannot spend them'),
      stat('Supply', amount(currency.supply), 'the sum of those three')),
    facts(
      ['Least fee', amount(currency.min_fee)],
      ['Reserve', amount(currency.reserve), html('span.muted', ', to open an account, and to keep')],
      ['New accounts', currency.closed ? 'Cannot send until the freezer admits them' : 'Can send at once'],
      ['Issuer', role(currency.issuer_address, 'It holds what is not issued.', 'None, so the supply cannot rise.')],
      ['Seizer', role(currency.seizer_address, 'It may take the money of frozen accounts.', 'None, so nothing can be seized.')],
      ['Freezer', role(currency.freezer_address, 'It may stop an account from sending, and cannot take anything.', 'None, so no account can be frozen or unfrozen.')]));
}
