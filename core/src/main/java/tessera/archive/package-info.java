/**
 * Keeps many streams of numbered entries for a long time, in compressed and checksummed files that
 * are called packs. It knows nothing of boards.
 *
 * <p>The archive is a small log-structured merge tree. New entries of all streams share a {@link
 * tessera.archive.WriteBuffer}, each buffer becomes a {@link tessera.archive.Pack} that is sorted
 * by stream, and small packs are merged into large ones. If an entry was written twice, the later
 * copy counts. An entry is returned as it was written or not at all, and a stream tells its owner
 * which entries it lacks.
 *
 * <p>The protocol thread owns {@link tessera.archive.Archive}, {@link
 * tessera.archive.ArchiveStream} and {@link tessera.archive.Upkeep}. Everything that touches a file
 * belongs to the thread of the {@link tessera.archive.ArchiveFolder}.
 */
@NullMarked
package tessera.archive;

import org.jspecify.annotations.NullMarked;
