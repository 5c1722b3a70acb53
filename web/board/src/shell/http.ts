/** The body of a success. Anything else throws the server's own words. */
export async function jsonOf<T>(pending: Promise<Response>): Promise<T> {
  const response = await pending;
  const body = await response.json();
  if (!response.ok) throw new Error(body.message ?? `HTTP status ${response.status}`);
  return body;
}
