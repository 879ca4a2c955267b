// The files and folders that were dropped on the page.

/** @typedef {[path: string, file: File]} Named */

/**
 * It must be called while the event is being handled, since the browser then takes the items away.
 * @param {DataTransfer} transfer
 * @returns {Promise<{files: Named[], folders: string[]}>}
 */
export async function dropped(transfer) {
  const items = [...transfer.items].filter((item) => item.kind === "file");
  const found = await Promise.all(items.map(contentsOf));
  return { files: found.flatMap(({ files }) => files), folders: found.flatMap(({ folders }) => folders) };
}

/**
 * On a page that was opened from disk, Chromium can read no entry, and Firefox has nothing but entries for a folder.
 * @param {DataTransferItem & {getAsFileSystemHandle?: () => Promise<FileSystemHandle | null>}} item
 * @returns {Promise<{files: Named[], folders: string[]}>}
 */
async function contentsOf(item) {
  const entry = item.webkitGetAsEntry();
  if (!entry?.isDirectory) {
    const file = item.getAsFile();
    return { files: file ? [[file.name, file]] : [], folders: [] };
  }
  const handle = await item.getAsFileSystemHandle?.();
  return { files: await (handle ? belowHandle(handle, entry.name) : belowEntry(entry)), folders: [entry.name] };
}

/**
 * @param {FileSystemHandle} handle
 * @param {string} path
 * @returns {Promise<Named[]>}
 */
async function belowHandle(handle, path) {
  if (handle instanceof FileSystemFileHandle) return [[path, await handle.getFile()]];
  const files = [];
  for await (const child of /** @type {FileSystemDirectoryHandle} */ (handle).values()) {
    if (!child.name.startsWith(".")) files.push(...(await belowHandle(child, `${path}/${child.name}`)));
  }
  return files;
}

/**
 * @param {FileSystemEntry} entry
 * @returns {Promise<Named[]>}
 */
async function belowEntry(entry) {
  if (entry.isFile) {
    const file = await new Promise((resolve, reject) => /** @type {FileSystemFileEntry} */ (entry).file(resolve, reject));
    return [[entry.fullPath.slice(1), file]];
  }
  const reader = /** @type {FileSystemDirectoryEntry} */ (entry).createReader();
  const files = [];
  for (;;) {
    /** @type {FileSystemEntry[]} */
    const batch = await new Promise((resolve, reject) => reader.readEntries(resolve, reject));
    if (batch.length === 0) return files;
    for (const child of batch.filter(({ name }) => !name.startsWith("."))) files.push(...(await belowEntry(child)));
  }
}
