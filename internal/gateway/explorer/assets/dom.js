// Builds and updates elements. A string only ever becomes text, never markup.

const HANDLERS = ['onclick', 'oninput', 'onsubmit'];

// html('a.button', {href}, 'text', child, ...) takes its classes after the tag, and attributes
// if it needs them. Children that are false or absent are left out.
export const html = builder('http://www.w3.org/1999/xhtml');
export const svg = builder('http://www.w3.org/2000/svg');

function builder(namespace) {
  return (name, ...children) => {
    const [tag, ...classes] = name.split('.');
    const element = document.createElementNS(namespace, tag);
    element.classList.add(...classes.filter(Boolean));
    const attributes = children[0]?.constructor === Object ? children.shift() : {};
    for (const [key, value] of Object.entries(attributes)) {
      if (HANDLERS.includes(key)) element[key] = value;
      else if (present(value)) element.setAttribute(key, value);
    }
    element.append(...children.flat(Infinity).filter(present));
    return element;
  };
}

const present = value => value !== undefined && value !== null && value !== false;

// show makes a parent's children look like the given ones. It keeps the elements that are already
// there, so that focus, selection, scrolling and transitions survive every new block. Elements are
// matched by their data-key if they have one, and otherwise in order.
export function show(parent, ...children) {
  const old = Map.groupBy(parent.childNodes, identity);
  const wanted = children.flat(Infinity).filter(present).map(child => {
    const kept = old.get(identity(child))?.shift();
    return kept ? update(kept, child) : child;
  });
  for (const unused of [...old.values()].flat()) unused.remove();
  let next = parent.firstChild;
  for (const child of wanted) {
    if (child === next) next = next.nextSibling;
    else parent.insertBefore(child, next);
  }
}

const identity = node => `${node.nodeName} ${node.dataset?.key ?? ''}`;

function update(node, model) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== model.data) node.data = model.data;
    return node;
  }
  // A box that has been typed in no longer follows its attribute.
  if (node.nodeName === 'INPUT' && node.defaultValue !== model.defaultValue) node.value = model.defaultValue;
  for (const name of node.getAttributeNames()) {
    if (!model.hasAttribute(name) && name !== 'open') node.removeAttribute(name); // the reader opened it
  }
  for (const {name, value} of model.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  for (const handler of HANDLERS) node[handler] = model[handler];
  show(node, [...model.childNodes]);
  return node;
}
