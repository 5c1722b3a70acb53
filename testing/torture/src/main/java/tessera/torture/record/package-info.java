/**
 * The record of a run: a folder of JSON-lines files, one for the run and one for each board.
 *
 * <p>All times are microseconds on one monotonic clock. A request is stamped before it is sent and
 * an answer after it has arrived, so "answered before the other was sent" is never claimed falsely.
 * Any thread may record.
 */
@NullMarked
package tessera.torture.record;

import org.jspecify.annotations.NullMarked;
