// `URL` and `URLSearchParams`. The native functions parse and serialize.

(function createUrlClasses({ parseUrl, updateUrl, parseQuery, encodeQueryText }) {
  const convertToText = (value) => `${value}`.toWellFormed();
  const parsePairs = (text) => parseQuery(text.startsWith("?") ? text.slice(1) : text);
  const parseWithBase = (input, base) =>
    parseUrl(convertToText(input), base === undefined ? undefined : convertToText(base));

  /** The `searchParams` that have changed since their URL last read them. A loop of `append` is thus linear. */
  const changedParams = new WeakSet();
  let replaceQuery;

  class URLSearchParams {
    #pairs = [];

    static {
      replaceQuery = (params, search) => {
        params.#pairs = parsePairs(search);
      };
    }

    constructor(init = "") {
      if (Object(init) !== init) {
        this.#pairs = parsePairs(convertToText(init));
        return;
      }
      for (const pair of init[Symbol.iterator] ? init : Object.entries(init)) {
        const items = Object(pair) === pair ? [...pair] : [];
        if (items.length !== 2) throw new TypeError("each pair of URLSearchParams must be [name, value]");
        this.#pairs.push(items.map(convertToText));
      }
    }

    static #createMatcher(name, value) {
      const [nameText, valueText] = [convertToText(name), convertToText(value)];
      return (pair) => pair[0] === nameText && (value === undefined || pair[1] === valueText);
    }

    get size() {
      return this.#pairs.length;
    }
    get(name) {
      return this.#pairs.find(URLSearchParams.#createMatcher(name))?.[1] ?? null;
    }
    getAll(name) {
      return this.#pairs.filter(URLSearchParams.#createMatcher(name)).map((pair) => pair[1]);
    }
    has(name, value) {
      return this.#pairs.some(URLSearchParams.#createMatcher(name, value));
    }
    append(name, value) {
      this.#pairs.push([convertToText(name), convertToText(value)]);
      changedParams.add(this);
    }
    delete(name, value) {
      const isMatch = URLSearchParams.#createMatcher(name, value);
      this.#pairs = this.#pairs.filter((pair) => !isMatch(pair));
      changedParams.add(this);
    }
    set(name, value) {
      const newPair = [convertToText(name), convertToText(value)];
      const index = this.#pairs.findIndex((pair) => pair[0] === newPair[0]);
      this.#pairs = this.#pairs.filter((pair) => pair[0] !== newPair[0]);
      this.#pairs.splice(index < 0 ? this.#pairs.length : index, 0, newPair);
      changedParams.add(this);
    }
    sort() {
      this.#pairs.sort(([first], [second]) => (first > second) - (first < second));
      changedParams.add(this);
    }
    *entries() {
      for (let index = 0; index < this.#pairs.length; index++) yield [...this.#pairs[index]];
    }
    keys() {
      return this.entries().map((pair) => pair[0]);
    }
    values() {
      return this.entries().map((pair) => pair[1]);
    }
    [Symbol.iterator]() {
      return this.entries();
    }
    forEach(visit, receiver = undefined) {
      for (const [name, value] of this.entries()) visit.call(receiver, value, name, this);
    }
    toString() {
      return this.#pairs.map((pair) => `${encodeQueryText(pair[0])}=${encodeQueryText(pair[1])}`).join("&");
    }
    get [Symbol.toStringTag]() {
      return "URLSearchParams";
    }
  }

  class URL {
    #attributes;
    #params;

    static {
      for (const name of "href protocol username password host hostname port pathname search hash".split(
        " ",
      )) {
        Object.defineProperty(URL.prototype, name, {
          enumerable: true,
          configurable: true,
          get() {
            return this.#getAttributes()[name];
          },
          set(value) {
            const { href } = this.#getAttributes();
            // An invalid value is an error for `href`, and is ignored otherwise.
            const attributes =
              name === "href" ? URL.#parseOrThrow(value) : updateUrl(href, name, convertToText(value));
            this.#attributes = attributes ?? this.#attributes;
            if (this.#params) replaceQuery(this.#params, this.#attributes.search);
          },
        });
      }
    }

    constructor(input, base = undefined) {
      this.#attributes = URL.#parseOrThrow(input, base);
    }

    static #parseOrThrow(input, base) {
      const attributes = parseWithBase(input, base);
      if (attributes === null) throw new TypeError("Invalid URL");
      return attributes;
    }
    static canParse(input, base = undefined) {
      return parseWithBase(input, base) !== null;
    }
    static parse(input, base = undefined) {
      return URL.canParse(input, base) ? new URL(input, base) : null;
    }

    #getAttributes() {
      if (changedParams.delete(this.#params)) {
        this.#attributes = updateUrl(this.#attributes.href, "search", `${this.#params}`) ?? this.#attributes;
      }
      return this.#attributes;
    }
    get origin() {
      return this.#attributes.origin;
    }
    get searchParams() {
      this.#params ??= new URLSearchParams(this.#attributes.search);
      return this.#params;
    }
    toString() {
      return this.href;
    }
    toJSON() {
      return this.href;
    }
    get [Symbol.toStringTag]() {
      return "URL";
    }
  }

  return { URL, URLSearchParams };
});
