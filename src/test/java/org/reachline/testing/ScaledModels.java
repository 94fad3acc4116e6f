package org.reachline.testing;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.reachline.model.Model;
import org.reachline.model.Rules;
import org.reachline.model.task.Task;

/** Random models whose timers share a factor. */
public final class ScaledModels {
    private static final Pattern WINDOW = Pattern.compile("\\[(\\w+), (\\w+)]");

    private ScaledModels() {}

    /** Returns a seed's model under each timing rule under which it is small. Open windows often keep the unit at 1. */
    public static List<Task> tasks(long seed) {
        Model model = Models.parse(tripled(RandomModels.draft(seed).text()));
        return Stream.of(Rules.Timing.values())
                .map(timing -> new Rules(model.rules().firing(), timing))
                .map(rules -> Task.of(new Model(model.configurations(), model.switches(), rules, model.initial())))
                .filter(task ->
                        PlainExplorer.tryExplore(task, RandomModels.STATE_LIMIT).isPresent())
                .toList();
    }

    /** Multiplies every bound by three; one that is a parameter becomes 3. */
    private static String tripled(String text) {
        UnaryOperator<String> triple =
                bound -> bound.equals("inf") ? bound : String.valueOf(3 * requireNonNullElse(Ints.tryParse(bound), 1));
        return WINDOW.matcher(text)
                .replaceAll(window -> "[" + triple.apply(window.group(1)) + ", " + triple.apply(window.group(2)) + "]");
    }
}
