package org.reachline.tools.generate.night;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.reachline.tools.generate.line.Argument.Window;
import org.reachline.tools.generate.line.Draws;

/** Edits the text of one module that a line uses. Each edit is empty if no module suits it. Not thread-safe. */
final class ModuleEditor {
    /** Of the edits to a module, those to one that all lines share. */
    private static final double LIBRARY_SHARE = 0.05;

    private static final Pattern WINDOW = Pattern.compile("\\[(\\d+), (\\d+)]");
    private static final Pattern TRANSITION = Pattern.compile("transition (\\w+) :");
    private static final Pattern MOTION =
            Pattern.compile("(?m)transition (\\w+) : (?!moving)(\\w+\\[\\w+, \\w+]) -> (\\w+)$");
    private static final Pattern LAST_GUARD =
            Pattern.compile("(?m)(transition \\w+ : \\w+ -> \\w+ when .+) and (?:not )?\\w+$");
    private static final Pattern OPENING = Pattern.compile("\\{\n");

    private final WorkingCopy copy;
    private final Random random;

    ModuleEditor(WorkingCopy copy, Random random) {
        this.copy = copy;
        this.random = random;
    }

    Optional<Edit> retime() {
        return edit(WINDOW, (text, window) -> {
            int fastest = Integer.parseInt(window.group(1));
            Window changed =
                    new Window(fastest, Integer.parseInt(window.group(2))).later(LineEditor.shift(fastest, random));
            return new Rewrite(
                    "changes " + window.group() + " to [" + changed.text() + "]",
                    replace(text, window, "[" + changed.text() + "]"));
        });
    }

    /** Lets a motion end with a short check. One that sends an event is left alone: the new way would not send it. */
    Optional<Edit> addCheck() {
        return edit(MOTION, (text, motion) -> {
            boolean sendsEvent = Pattern.compile("output event .*\\b" + motion.group(1) + "\\b")
                    .matcher(text)
                    .find();
            String check = "check" + TRANSITION.matcher(text).results().count();
            String detour =
                    """
                    %1$s
                      place %2$s
                      transition start_%2$s : %3$s -> %2$s
                      transition end_%2$s : %2$s[%4$s, inf] -> %5$s""".formatted(motion.group(), check, motion.group(2), 1 + random.nextInt(3), motion.group(3));
            return new Rewrite("adds a check to " + motion.group(1), sendsEvent ? text : replace(text, motion, detour));
        });
    }

    /** Renames a transition, but not an output of the same name. */
    Optional<Edit> rename() {
        return edit(
                TRANSITION,
                (text, transition) -> new Rewrite(
                        "renames " + transition.group(1),
                        text.replaceAll(
                                "(?<!output event |output condition )\\b" + transition.group(1) + "\\b", "$0_step")));
    }

    Optional<Edit> comment() {
        return edit(
                OPENING,
                (text, opening) -> new Rewrite(
                        "adds a comment",
                        replace(text, opening, "{\n  # Reviewed, ticket " + random.nextInt(10_000) + ".\n")));
    }

    Optional<Edit> forgetGuard() {
        return edit(
                LAST_GUARD,
                (text, guarded) -> new Rewrite(
                        "drops the last guard of " + guarded.group(), replace(text, guarded, guarded.group(1))));
    }

    /** What was done, and the module's whole new text. */
    private record Rewrite(String description, String text) {}

    private interface Rewriter {
        Rewrite apply(String text, MatchResult match);
    }

    private Optional<Edit> edit(Pattern pattern, Rewriter rewriter) {
        Map<String, String> modules = random.nextDouble() < LIBRARY_SHARE
                ? copy.library()
                : copy.line().modules();
        List<String> suitable = modules.keySet().stream()
                .filter(name -> copy.line().uses(name)
                        && pattern.matcher(copy.module(name)).find())
                .toList();
        if (suitable.isEmpty()) {
            return Optional.empty();
        }
        String name = Draws.any(suitable, random);
        String text = copy.module(name);
        Rewrite rewrite =
                rewriter.apply(text, Draws.any(pattern.matcher(text).results().toList(), random));
        return Optional.of(new Edit(name, rewrite.description(), copy.withModule(name, rewrite.text())));
    }

    private static String replace(String text, MatchResult match, String replacement) {
        return text.substring(0, match.start()) + replacement + text.substring(match.end());
    }
}
