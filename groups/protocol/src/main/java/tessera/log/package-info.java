/**
 * A segmented, checksummed write-ahead log that all of a server's groups share, with one sync for
 * all pending changes (group commit).
 *
 * <p>A segment is a sequence of batches. Each batch is one write, and starts in a new sector:
 *
 * <pre>
 * | header | manifest of the batch before | frame | frame | ... | header | manifest | frame | ...
 * </pre>
 *
 * <p>A {@code StoredLedger} turns each call into a change of one or more operations. The {@code
 * BatchBuilder} serialises those as frames, and the {@code GroupCommitWriter} syncs them. Memory
 * holds only the ledgers' states and the locations of their records, which the {@code LogReader}
 * reads. The {@code SegmentReclaimer} deletes old segments. At startup, the {@code LogScanner}
 * finds which frames are valid and which are lost, and {@code LogRecovery} derives the effect on
 * each ledger. One flipped bit damages at most one ledger.
 *
 * <p>A busy log also hands each turn's changes to the {@code FrontLog}, which all logs of a server
 * share, and then writes its own batches only now and then.
 *
 * <p>The thread of the event loop owns everything else here, and disk operations are asynchronous.
 */
@NullMarked
package tessera.log;

import org.jspecify.annotations.NullMarked;
