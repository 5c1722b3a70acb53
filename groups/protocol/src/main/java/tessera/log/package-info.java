/**
 * One segmented, checksummed log for all of a server's groups, with one sync for all that is
 * pending.
 *
 * <p>A segment is a run of batches, each of them one write that begins in a sector of its own:
 *
 * <pre>
 * | header | manifest of the batch before | frame | frame | ... | header | manifest | frame | ...
 * </pre>
 *
 * <p>A {@code StoredLedger} turns each operation into a change of one or more parts. The {@code
 * BatchBuilder} lays those out as frames, and the {@code GroupCommitWriter} syncs them. Memory
 * holds only states and the places of records, which the {@code LogReader} fetches. The {@code
 * SegmentReclaimer} frees old segments. At the start, the {@code LogScanner} finds which frames
 * count and which are lost, and {@code Recovery} finds what that means to each ledger. One bad bit
 * costs at most one ledger.
 *
 * <p>The server's one thread owns everything here; the disk works beside it.
 */
@NullMarked
package tessera.log;

import org.jspecify.annotations.NullMarked;
