package org.reachline.model.language.pnml;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What lets a transition go before others: its priority, and in a stochastic net being immediate. Neither means
 * anything while all transitions are alike. To state no priority is to state 0.
 *
 * @param timing what the transition says of itself: "immediate", "timed" or nothing
 */
record Rank(Set<String> priorities, Set<String> timing) {
    private static final String IMMEDIATE = "immediate";

    static Rank of(Element transition, List<Setting> settings) {
        Set<String> priorities = Stream.concat(
                        transition.label("priority").stream(),
                        settings.stream()
                                .filter(setting -> Extension.PRIORITY.isNamedBy(setting.key()))
                                .map(Setting::value))
                .filter(priority -> !priority.matches("0*(\\.0*)?"))
                .collect(Collectors.toSet());
        Set<String> timing = Stream.concat(
                        transition.label("timed").stream().map(Rank::timing),
                        settings.stream().flatMap(Rank::timing))
                .collect(Collectors.toSet());
        return new Rank(priorities, timing);
    }

    /** Refuses a transition of this rank in a net that has one of the other. */
    void requireEqual(Rank other, Element transition) {
        if (!priorities.equals(other.priorities)) {
            throw transition.error(transition + " differs from others in priority; priorities are not supported");
        }
        if (!timing.equals(other.timing)) {
            throw transition.error("the net mixes timed and immediate transitions, which gives the immediate ones"
                    + " priority; priorities are not supported");
        }
    }

    private static Stream<String> timing(Setting setting) {
        return switch (setting.key()) {
            case "timed", "istimed" -> Stream.of(timing(setting.value()));
            case "immediate", "isimmediate" -> isNo(setting.value()) ? Stream.empty() : Stream.of(IMMEDIATE);
            case String key
            when key.matches(".*(type|kind|distribution|timing)")
                    && setting.value().matches("imm(ediate)?") -> Stream.of(IMMEDIATE);
            default -> Stream.empty();
        };
    }

    /** A word that is neither yes nor no agrees only with itself. */
    private static String timing(String timed) {
        if (isNo(timed)) {
            return IMMEDIATE;
        }
        return timed.matches("(?i)true|yes|on|1") ? "timed" : timed;
    }

    private static boolean isNo(String value) {
        return value.matches("(?i)|false|no|off|0");
    }
}
