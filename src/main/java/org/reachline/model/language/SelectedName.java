package org.reachline.model.language;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.reachline.model.InstancePaths;

/**
 * One name of {@code --only}.
 *
 * @param subject a configuration, an instance or a requirement
 * @param where the configurations to which it is confined, if it was written as {@code SUBJECT in WHERE}
 */
record SelectedName(String subject, @Nullable String where) {
    static SelectedName of(String text) {
        String[] sides = InstancePaths.normalized(text).split("\\s+in\\s+", 2);
        return new SelectedName(sides[0], sides.length == 2 ? sides[1] : null);
    }

    /** Whether it asks for all that a configuration has. */
    boolean selectsAllOf(String configuration) {
        return appliesIn(configuration) && standsFor(subject, configuration);
    }

    boolean appliesIn(String configuration) {
        return where == null || standsFor(where, configuration);
    }

    /** Whether it names a requirement, an instance that holds it, or, without the instance's path, a module's requirement. */
    boolean names(String requirement) {
        return InstancePaths.covers(subject, requirement)
                || InstancePaths.covers(subject, requirement.substring(requirement.lastIndexOf('.') + 1));
    }

    /** Whether it names an instance that holds a place or transition. */
    boolean holds(String placeOrTransition) {
        return InstancePaths.covers(
                subject, placeOrTransition.substring(0, Math.max(0, placeOrTransition.lastIndexOf('.'))));
    }

    /** {@code Line[White,LowAir]} also answers to {@code Line}, {@code White} and {@code LowAir}. */
    private static boolean standsFor(String name, String configuration) {
        return Pattern.compile("(^|[\\[,])" + Pattern.quote(name) + "($|[\\[\\],])")
                .matcher(configuration)
                .find();
    }
}
