/**
 * Tessera and its peers under one load, by one method: {@link tessera.peers.Trial}. Each is a
 * {@code Contender} of three server processes. {@code README.md} gives the settings.
 */
package tessera.peers;
