package org.reachline.decide;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** What each source has said of each question, and the one ruling that follows from it. Not thread-safe. */
final class Rulings {
    /** A later one is trusted more. */
    enum Source {
        /** The proofs, and what walks have seen without a replay. */
        DECIDER,
        COUNT,

        /** Failures, and the configurations on their way. These are never taken back. */
        RUN
    }

    /** Has only the sources that are still trusted. */
    private final Map<Source, Map<Question, Ruling>> bySource = new EnumMap<>(Source.class);

    private final Map<Question, Ruling> standing = new HashMap<>();

    Rulings() {
        EnumSet.allOf(Source.class).forEach(source -> bySource.put(source, new HashMap<>()));
    }

    @Nullable
    Ruling get(Question question) {
        return standing.get(question);
    }

    @Nullable
    Ruling get(Source source, Question question) {
        return bySource.getOrDefault(source, Map.of()).get(question);
    }

    boolean trusts(Source source) {
        return bySource.containsKey(source);
    }

    /** Returns the source that must give way, if a new ruling is the opposite of an earlier one. */
    Optional<Source> contradictedBy(Source source, Question question, Ruling ruling) {
        Source weaker = null;
        if (trusts(source)) {
            for (Source other : bySource.keySet()) {
                Ruling earlier = get(other, question);
                if (earlier != null && (earlier instanceof Ruling.Passed) != (ruling instanceof Ruling.Passed)) {
                    weaker = other.compareTo(source) < 0 ? other : source;
                }
            }
        }
        return Optional.ofNullable(weaker);
    }

    /** Takes a ruling that contradicts none, if its source is trusted. Returns whether the question's ruling has changed. */
    boolean put(Source source, Question question, Ruling ruling) {
        Map<Question, Ruling> own = bySource.get(source);
        if (own == null) {
            return false;
        }
        own.merge(question, ruling, Rulings::joined);
        Ruling before = standing.get(question);
        return !standing.merge(question, ruling, Rulings::joined).equals(before);
    }

    /** Drops what a source and those below it have said, and takes no more from them. */
    void distrust(Source source) {
        bySource.keySet().removeIf(other -> other.compareTo(source) <= 0);
        standing.clear();
        bySource.values()
                .forEach(own -> own.forEach((question, ruling) -> standing.merge(question, ruling, Rulings::joined)));
    }

    /** A second pass can only tighten the bounds, and a second failure only shorten the trace. */
    private static Ruling joined(Ruling earlier, Ruling later) {
        if (earlier instanceof Ruling.Passed first && later instanceof Ruling.Passed second) {
            return new Ruling.Passed(
                    first.provedBy(),
                    tighter(first.atMost(), second.atMost(), Math::min),
                    tighter(first.atLeast(), second.atLeast(), Math::max));
        }
        return earlier instanceof Ruling.Failed first
                        && later instanceof Ruling.Failed second
                        && second.length() < first.length()
                ? later
                : earlier;
    }

    private static @Nullable Long tighter(@Nullable Long one, @Nullable Long other, LongBinaryOperator pick) {
        if (one == null || other == null) {
            return one == null ? other : one;
        }
        return pick.applyAsLong(one, other);
    }
}
