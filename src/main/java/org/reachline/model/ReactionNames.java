package org.reachline.model;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The names in a module that was made from function blocks, and how reports show them. The transition of a reaction has its story
 * in its name, as in {@code ctl.~7 REQ: Idle -> Run}. A trace lists it as {@code ctl: REQ: Idle -> Run}, which in one state means one reaction. An auxiliary place or
 * transition has only the number. No name in a model's text has a tilde.
 */
public final class ReactionNames {
    /** The auxiliary place that lets all parts of a controller react. */
    public static final String READY = "~0";

    private static final Pattern GENERATED =
            Pattern.compile("(?<instance>[^~]+)\\.~\\d+(?: (?<story>.*))?", Pattern.DOTALL);
    private static final Pattern ECC_TRANSITION = Pattern.compile("([^~]+)\\.ECC\\.([^.]+)->([^.]+)");
    private static final Pattern ECC_ENTRY = Pattern.compile("([^~]+)\\.ECC\\.enters\\.([^.]+)");

    /** What one instance does in a step. */
    public record Told(String instance, String story) {}

    /** What a block may lack in order to run. A transition that never fires stands for it, so that it gets a warning. */
    public enum Lack {
        MAPPING("%s never runs, since it is not mapped to the resource"),
        INIT("%s never gets its INIT, since nothing is connected to that"),
        SERVICE("%s never serves, since it gets no INIT with QI TRUE");

        private final String message;

        Lack(String message) {
            this.message = message;
        }

        /** Names the transition within its block. */
        public String marker() {
            return "has~" + name().toLowerCase(Locale.ROOT);
        }

        private static Optional<Lack> markedBy(String name) {
            return Stream.of(values())
                    .filter(lack -> name.endsWith("." + lack.marker()))
                    .findFirst();
        }
    }

    private ReactionNames() {}

    public static String auxiliary(int number) {
        return "~" + number;
    }

    public static String telling(int number, String story) {
        return auxiliary(number) + " " + story;
    }

    /** Names the transition that fires whenever an ECC goes from one state to another. */
    public static String eccTransition(String source, String target) {
        return "ECC." + source + "->" + target;
    }

    /** Names the transition that fires whenever an ECC enters a state. */
    public static String eccEntry(String state) {
        return "ECC.enters." + state;
    }

    /** Names the place that is marked after a fault. */
    public static String fault(String kind) {
        return "fault." + kind;
    }

    /** Takes the full name of one of a controller's places. */
    public static boolean isFault(String place) {
        return place.matches(".*\\.fault\\.[a-z]+(_[a-z]+)+");
    }

    /** Takes the full name of one of a controller's places. */
    public static boolean isEccState(String place) {
        return place.contains(".ECC.");
    }

    /** Takes a full name. */
    public static boolean isGenerated(String name) {
        return name.contains(".~") && GENERATED.matcher(name).matches();
    }

    /** Whether a line of a model can name a transition. It cannot name a reaction, or the mark of an ECC transition. */
    public static boolean canBeWritten(String name) {
        return !name.contains("~") && !ECC_TRANSITION.matcher(name).matches();
    }

    /** Returns the story in a transition's full name, if it has one. */
    public static Optional<Told> told(String name) {
        return Optional.of(name)
                .filter(full -> full.contains(".~"))
                .map(GENERATED::matcher)
                .filter(parts -> parts.matches() && parts.group("story") != null)
                .map(parts -> new Told(parts.group("instance"), parts.group("story")));
    }

    /** Returns a step's transitions without those that a story stands for, and without auxiliary ones. */
    public static List<String> shown(List<String> fired) {
        List<String> telling = fired.stream()
                .flatMap(name -> told(name).stream())
                .map(told -> told.instance() + ".")
                .toList();
        return fired.stream()
                .filter(name -> told(name).isPresent()
                        || !(isGenerated(name) || telling.stream().anyMatch(name::startsWith)))
                .toList();
    }

    /** Writes a full name for people. An auxiliary one stands for its instance. */
    public static String spelled(String name) {
        return told(name)
                .map(told -> told.instance() + ": " + told.story())
                .orElseGet(() -> isGenerated(name) ? name.substring(0, name.indexOf(".~")) : name);
    }

    /** Writes the transitions of a step or a cycle for people. Auxiliary ones are left out, unless there are no others. */
    public static List<String> spelled(List<String> fired) {
        List<String> shown = shown(fired);
        return (shown.isEmpty() ? fired : shown)
                .stream().map(ReactionNames::spelled).toList();
    }

    /** Returns the sorted names under which a trace or an export lists a step's transitions. */
    public static List<String> listed(List<String> fired) {
        List<String> names = Iterables.any(fired, ReactionNames::isGenerated) ? spelled(fired) : fired;
        return ImmutableList.sortedCopyOf(names);
    }

    /** Returns the story in a {@link #listed} name, if it has one. */
    public static Optional<Told> toldInList(String name) {
        int colon = name.indexOf(": ");
        return colon < 0
                ? Optional.empty()
                : Optional.of(new Told(name.substring(0, colon), name.substring(colon + 2)));
    }

    /** Writes a full name for people, but of a reaction only what sets it off, as in {@code ctl: REQ}. */
    public static String spelledCause(String name) {
        return told(name)
                .map(told -> told.instance() + ": " + told.story().replaceFirst("(?s)( \\(|: ).*", ""))
                .orElseGet(() -> spelled(name));
    }

    /** Returns the path of the event or timer that sets a reaction off, such as {@code ctl.REQ}. */
    public static Optional<String> cause(String name) {
        return told(name).map(told -> told.instance() + "." + told.story().replaceFirst("(?s)[ :].*", ""));
    }

    /** Returns the ECC state that a transition of a module marks the entry of, as {@code door.ECC.Open}. */
    public static Optional<String> enteredState(String localName) {
        return Optional.of(localName)
                .filter(name -> ECC_ENTRY.matcher("module." + name).matches())
                .map(name -> name.replace("ECC.enters.", "ECC."));
    }

    /** Returns the source and target of the ECC transition that a transition of a module marks, or else nothing. */
    public static List<String> joinedStates(String localName) {
        Matcher parts = ECC_TRANSITION.matcher("module." + localName);
        if (!parts.matches()) {
            return List.of();
        }
        String chart = (parts.group(1) + ".ECC.").substring("module.".length());
        return List.of(chart + parts.group(2), chart + parts.group(3).replaceFirst("_+$", ""));
    }

    /** Returns the path of the block, if a transition marks a part of its ECC or a lack, and else the name as it is. */
    public static String blockOrSelf(String name) {
        if (Lack.markedBy(name).isPresent()) {
            return blockOf(name);
        }
        return unused(name).isPresent() ? name.substring(0, name.lastIndexOf(".ECC.")) : name;
    }

    private static String blockOf(String marker) {
        return marker.substring(0, marker.lastIndexOf('.'));
    }

    /** Names the transition that marks a timer which one reaction starts, and another stops or restarts. It never fires. */
    public static String earlyStop() {
        return "stopped~early";
    }

    /** Returns the path of the timer, if a transition is its {@link #earlyStop}. */
    public static Optional<String> stoppedEarly(String name) {
        return name.endsWith("." + earlyStop()) ? Optional.of(blockOf(name)) : Optional.empty();
    }

    /** Says what it means that a transition never fires, if that marks a part of an ECC or a lack. */
    public static Optional<String> unused(String name) {
        Matcher transition = ECC_TRANSITION.matcher(name);
        if (transition.matches()) {
            return Optional.of("%s never takes this ECC transition, %s -> %s"
                    .formatted(
                            transition.group(1),
                            transition.group(2),
                            transition.group(3).replaceFirst("_+$", "")));
        }
        return Optional.of(ECC_ENTRY.matcher(name))
                .filter(Matcher::matches)
                .map(entry -> "%s never enters the ECC state %s".formatted(entry.group(1), entry.group(2)))
                .or(() -> Lack.markedBy(name).map(lack -> lack.message.formatted(blockOf(name))));
    }
}
