package tessera.bench.load;

import java.util.function.LongConsumer;

/** One operation that is under way, and what to do to the {@link Quay} on either outcome. */
record Change(String op, LongConsumer onApplied, Runnable onNotApplied) {}
