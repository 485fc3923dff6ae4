/** A corner of the browser's storage, which every tab shares and a reload keeps. */
export class Shelf {
  constructor(
    private readonly storage: Storage,
    private readonly prefix: string,
  ) {}

  within(name: string): Shelf {
    return new Shelf(this.storage, `${this.prefix}${name}/`);
  }

  get<T>(name: string): T | undefined {
    try {
      return JSON.parse(this.storage.getItem(this.prefix + name) ?? "");
    } catch {
      return undefined;
    }
  }

  /** False if the browser has no room for it. */
  put(name: string, value: unknown): boolean {
    try {
      this.storage.setItem(this.prefix + name, JSON.stringify(value));
      return true;
    } catch {
      return false;
    }
  }

  remove(name: string) {
    this.storage.removeItem(this.prefix + name);
  }

  /** Everything on it, in the order of the names. */
  all<T>(): T[] {
    return this.names().flatMap((name) => this.get<T>(name) ?? []);
  }

  clear() {
    for (const name of this.names()) this.remove(name);
  }

  names(): string[] {
    return Array.from({ length: this.storage.length }, (_, i) => this.storage.key(i) ?? "")
      .filter((key) => key.startsWith(this.prefix))
      .sort()
      .map((key) => key.slice(this.prefix.length));
  }
}
