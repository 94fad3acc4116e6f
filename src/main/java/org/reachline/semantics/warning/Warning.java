package org.reachline.semantics.warning;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Location;
import org.reachline.model.language.text.Allowance;

/**
 * A sign that a model may not mean what its author thinks. It changes no verdict, unless the model denies its kind.
 *
 * @param subjects all that the message is about; empty in a stored result that is older than they are
 */
public record Warning(Kind kind, Location location, String message, List<Subject> subjects) {
    public Warning {
        subjects = Objects.requireNonNullElse(subjects, List.of());
    }

    /**
     * What tells one warning from another of its kind in every revision, wherever its declaration has moved.
     *
     * @param name an input, a transition, a property, or an instance at a switch; null for the configuration as a whole
     * @param configuration null if it concerns them all
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Subject(@Nullable String name, @Nullable String configuration) {
        private static final String DOUBT = "not ruled out";

        static Subject of(String configuration) {
            return new Subject(null, configuration);
        }

        /** Returns the one that stands for those that are too many to list. No name of a model has a space. */
        static Subject more(int count, String digest) {
            return new Subject("and " + count + " more (" + digest + ")", null);
        }

        /** Returns the one of a configuration in which the search was not finished. */
        static Subject doubtIn(String configuration) {
            return new Subject(DOUBT, configuration);
        }

        @JsonIgnore
        public boolean isDoubt() {
            return DOUBT.equals(name);
        }

        public boolean standsForMore() {
            return name != null && name.startsWith("and ");
        }
    }

    /** What was noticed. */
    public enum Kind {
        UNCONNECTED_INPUT,
        NEVER_ENTERED,
        NEVER_FIRES,
        SWITCH_ONLY,
        ZERO_TIME_CYCLE,
        /** Only results of earlier releases have it. */
        TIME_LOCK_UNDECIDED,
        VACUOUS_PROPERTY,
        NOT_KEPT,
        ABSENT_PLACE,
        ANSWERS_ITSELF,
        EXECUTION_RULES,
        NO_EFFECT;

        /** Returns what waives warnings of this kind. */
        public Allowance allowance() {
            return Allowance.valueOf(name());
        }
    }

    @Override
    public String toString() {
        return location + ": warning: " + message;
    }
}
