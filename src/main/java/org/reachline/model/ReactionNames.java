package org.reachline.model;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The names in a module that was made from function blocks, and how reports show them. The transition of a reaction has its story
 * in its name, as in {@code ctl.~7 REQ: Idle -> Run}, so a stored trace can be told without its model. An auxiliary place or
 * transition has only the number. No name in a model's text has a tilde.
 */
public final class ReactionNames {
    private static final Pattern GENERATED =
            Pattern.compile("(?<instance>[^~]+)\\.~\\d+(?: (?<story>.*))?", Pattern.DOTALL);
    private static final Pattern ECC_TRANSITION = Pattern.compile("([^~]+)\\.ECC\\.([^.]+)->([^.]+)");
    private static final Pattern ECC_ENTRY = Pattern.compile("([^~]+)\\.ECC\\.enters\\.([^.]+)");

    /** What one instance does in a step. */
    public record Told(String instance, String story) {}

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

    /** Says what it means that a transition never fires, if that marks a part of an ECC. */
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
                .map(entry -> "%s never enters the ECC state %s".formatted(entry.group(1), entry.group(2)));
    }
}
