package org.reachline.check;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a result says of one configuration, whether or not its states are counted. */
public sealed interface ConfigurationVerdict permits ConfigurationResult, DecidedConfiguration {
    String name();

    /** Is null if they are not counted. */
    @Nullable
    BigInteger states();

    @Nullable
    BigInteger edges();

    /** Whether a deadlock was found. If none was, that may still be undecided. */
    boolean hasDeadlock();

    /** Whether it has a deadlock that the model calls a planned end, which is no finding. */
    boolean deadlockAllowed();

    boolean surelyEntered();

    boolean neverEntered();

    /** Returns the names of the violated invariants, sorted. */
    List<String> violated();

    List<Counterexample> counterexamples();

    Reuse reuse();

    /** Returns the counterexamples, without that of a planned end. */
    default List<Counterexample> findings() {
        return counterexamples().stream()
                .filter(found -> !deadlockAllowed() || found.kind() != Counterexample.Kind.DEADLOCK)
                .toList();
    }
}
