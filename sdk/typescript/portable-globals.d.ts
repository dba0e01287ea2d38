// For tsconfig.portable.json only: the names that store-indexeddb.ts uses on a host that has IndexedDB.
// tsconfig.json checks those uses against the DOM's own types.

declare const indexedDB: any;
declare const IDBKeyRange: any;
type IDBKeyRange = any;
type IDBDatabase = any;
type IDBObjectStore = any;
type IDBTransaction = any;
type IDBRequest<_Result> = any;
