// The API reference. It is drawn from /openapi.json, so it cannot fall out of date.

import {html} from './dom.js';
import {get} from './network.js';
import {copyable, heading} from './parts.js';

const DEEPEST = 4; // of nested schemas, in case one ever refers to itself

export async function referencePage(_, query, once) {
  const api = await once('description', () => get('openapi.json'));
  const operations = Object.entries(api.paths).flatMap(([path, methods]) =>
    Object.entries(methods).map(([method, operation]) => ({path, method: method.toUpperCase(), ...operation})));
  const first = ['transfers', 'accounts', 'events', 'status', 'blocks'];
  const groups = Map.groupBy(operations, ({path}) => first.find(name => path.split('/')[2] === name) ?? 'the network');
  const problem = resolve(api, {$ref: '#/components/schemas/Problem'});
  return [
    heading('API reference', undefined, html('a.button', {href: 'openapi.json'}, 'openapi.json')),
    html('section.card.prose', paragraphs(api.info.description)),
    [...first, 'the network'].filter(name => groups.has(name)).map(name =>
      html('section.card.operations', html('header', html('h2', name)), groups.get(name).map(operation => describe(api, operation)))),
    html('section.card.operations', html('header', html('h2', 'errors')), html('div.body', fields(api, problem, 0))),
  ];
}

const paragraphs = (text = '') => text.split('\n\n').filter(Boolean).map(paragraph => html('p', paragraph));

function describe(api, {method, path, summary, description, parameters = [], requestBody, responses}) {
  const body = message => fields(api, resolve(api, Object.values(message.content)[0].schema), 0);
  const reply = responses['200'];
  return html('details.operation',
    html('summary', html(`span.badge.${method === 'GET' ? 'confirmed' : 'anchored'}`, method), html('code', path), html('span.muted', summary)),
    html('div.body',
      paragraphs(description),
      html('div.example', copyable(example(api, method, path, requestBody))),
      parameters.length > 0 && [html('h3', 'Parameters'), html('ul.fields', parameters.map(parameter =>
        field(api, parameter.name, {...parameter.schema, description: parameter.description}, `in ${parameter.in}`, 0)))],
      requestBody && [html('h3', 'Request'), body(requestBody)],
      reply?.content && [html('h3', 'Reply'), body(reply)]));
}

function example(api, method, path, requestBody) {
  const command = `curl ${path.endsWith('/events') ? '-N ' : ''}'${new URL(`.${path}`, location.href).href.replace(/%7B(\w+)%7D/g, (_, name) => name.toUpperCase())}'`;
  if (!requestBody) return method === 'GET' ? command : `${command} -X ${method}`;
  const {properties = {}} = resolve(api, Object.values(requestBody.content)[0].schema);
  const sample = Object.entries(properties).map(([name, {type}]) => [name, type === 'array' ? ['HEX'] : 'HEX']);
  return `${command} -d '${JSON.stringify(Object.fromEntries(sample))}'`;
}

function resolve(api, schema = {}) {
  const name = schema.$ref?.split('/').at(-1);
  return name ? {...api.components.schemas[name], title: name, description: schema.description} : schema;
}

function fields(api, schema, depth) {
  if (schema.oneOf) { // the kinds of event
    return html('ul.fields', schema.oneOf.map(({properties}) => field(api, properties.event.enum[0], properties.data, 'event', depth)));
  }
  if (!schema.properties) return html('p.muted', 'A JSON document.');
  return html('ul.fields', Object.entries(schema.properties).map(([name, property]) =>
    field(api, name, property, !schema.required?.includes(name) && 'optional', depth)));
}

function field(api, name, given, note, depth) {
  const schema = resolve(api, given);
  const inner = schema.items ? resolve(api, schema.items) : schema;
  const type = `${schema.items ? 'list of ' : ''}${inner.title ?? inner.type ?? 'any'}`;
  const notes = [type, note, schema.default !== undefined && `default ${schema.default}`, schema.maximum && `at most ${schema.maximum}`];
  return html('li',
    html('div', html('code', name), ' ', html('span.muted', notes.filter(Boolean).join(' · '))),
    schema.description && html('p', schema.description),
    schema.enum && html('p.actions', schema.enum.map(value => html('code.value', value))),
    inner.properties && depth < DEEPEST && html('details', html('summary', 'Fields'), fields(api, inner, depth + 1)));
}
