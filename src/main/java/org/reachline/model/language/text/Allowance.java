package org.reachline.model.language.text;

import com.google.common.collect.Sets;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What {@code allow} can name: a built-in property, a kind of warning, or a deadlock that is a planned end. */
public enum Allowance {
    NO_STANDSTILL,
    KEEP_ALL_LOSES_NOTHING,
    NO_INVARIANT_DROPPED,
    EVERY_TARGET_ENTERED,
    NO_TIME_LOCK,
    FAIR_PATH_EXISTS,
    NO_EVENT_LOST,
    DEADLOCK,
    UNCONNECTED_INPUT,
    NEVER_ENTERED,
    NEVER_FIRES,
    SWITCH_ONLY,
    ZERO_TIME_CYCLE,
    VACUOUS_PROPERTY,
    NOT_KEPT,
    ABSENT_PLACE,
    ANSWERS_ITSELF,
    EXECUTION_RULES,
    NO_EFFECT,
    /** To allow it accepts an undecided {@link #NO_TIME_LOCK}. To deny it changes nothing, since that is no pass. */
    TIME_LOCK_UNDECIDED;

    /** What {@code deny} can name. */
    static final Set<Allowance> WARNINGS = Sets.immutableEnumSet(EnumSet.range(UNCONNECTED_INPUT, TIME_LOCK_UNDECIDED));

    public boolean isWarning() {
        return WARNINGS.contains(this);
    }

    /** Returns the name that users write and see. */
    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    public static Optional<Allowance> named(String word) {
        return Stream.of(values()).filter(one -> one.word().equals(word)).findFirst();
    }
}
