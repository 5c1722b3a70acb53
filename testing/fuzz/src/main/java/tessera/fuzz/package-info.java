/**
 * Coverage-guided fuzzing of every decoder, with Jazzer.
 *
 * <p>A {@link tessera.fuzz.Target} lives in the package whose decoder it feeds, so that no decoder
 * has to be public. {@link tessera.fuzz.Targets} lists them, and {@link tessera.fuzz.Fuzz} runs
 * each in a JVM of its own. The inputs that ever broke one are kept in {@code
 * testing/fuzz/findings}.
 */
@NullMarked
package tessera.fuzz;

import org.jspecify.annotations.NullMarked;
