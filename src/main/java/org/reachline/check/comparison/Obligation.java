package org.reachline.check.comparison;

import com.google.common.hash.HashCode;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Finding;

/**
 * One thing that a model demands of itself. Another of its kind and meaning stands in for it, if it {@link Extent#covers} it.
 *
 * @param name what a report and {@code --accept} call it
 * @param meaning a digest of what it says, with all names resolved
 * @param where a configuration, {@code module NAME}, or {@link #EVERYWHERE}
 * @param reads the full paths of what it is about, or the value of a setting
 * @param finding what a check reports if it is broken, if it has a finding of its own
 */
record Obligation(
        Kind kind,
        String name,
        HashCode meaning,
        Extent extent,
        String where,
        Collection<String> reads,
        @Nullable Finding finding) {
    static final String EVERYWHERE = "";

    /** In the order of a report. */
    enum Kind {
        SETTING("the setting '%1$s %3$s' is changed"),
        PROPERTY("property %s is %s"),
        PLACE_READ("property %s no longer reads %3$s"),
        OUTPUT_READ("output %3$s, which property %1$s reads, is changed or gone"),
        LIVE_STEPS("property %s is met by other transitions"),
        LIVE_ANYWHERE("property %s is met by other transitions in a further configuration"),
        INVARIANT("invariant %s is %s"),
        REQUIRED_EVENT("required event %s is %s"),
        DENIED("%s is no longer denied"),
        NOT_ALLOWED("%s is now allowed");

        /** Takes the name, "changed" or "gone", and the first path that it reads. */
        private final String loss;

        Kind(String loss) {
            this.loss = loss;
        }

        /** Whether {@code extends} passes it on. */
        boolean isInherited() {
            return switch (this) {
                case PROPERTY, PLACE_READ, OUTPUT_READ, LIVE_STEPS, INVARIANT, REQUIRED_EVENT -> true;
                case SETTING, LIVE_ANYWHERE, DENIED, NOT_ALLOWED -> false;
            };
        }
    }

    /** The part of an obligation that may differ, as long as no less is asked. */
    interface Extent {
        /** For one whose meaning says all. */
        Extent WHOLE = _ -> true;

        /** Whether a model that meets this is sure to meet the other, which is of the same kind and meaning. */
        boolean covers(Extent other);
    }

    /** The range that a sum of tokens must stay in. A narrower one asks more. */
    record Bounds(long least, long limit) implements Extent {
        @Override
        public boolean covers(Extent other) {
            return other instanceof Bounds old && least >= old.least && limit <= old.limit;
        }
    }

    /** For one that reads nothing. */
    Obligation(Kind kind, String name, HashCode meaning, String where) {
        this(kind, name, meaning, Extent.WHOLE, where, List.of(), null);
    }

    /** Says that a model lacks it in some place. */
    Loss loss(boolean hasNamesake, String place) {
        String statement = kind.loss.formatted(
                name,
                hasNamesake ? "changed" : "gone",
                reads.stream().findFirst().orElse(""));
        return new Loss(statement, name, place, finding == null ? name : finding.rule());
    }
}
