// The program behind the page is `firm ui`. The page's own address holds the token, so paths are relative.

/** An accountant's page may give the place of a client's own page as `firm`. */
export async function ask(method, path, name, body, firm = "") {
  const response = await fetch(`${firm}api/${path}?name=${encodeURIComponent(name)}`, { method, body }).catch(() => {
    throw new Error("This page has lost its program. Run the “ui” command again, and open the new link.");
  });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** The firm's folder is there already. */
export async function start() {}
