package org.reachline.tools.generate.family;

import static org.reachline.tools.generate.line.ModuleText.joined;
import static org.reachline.tools.generate.line.ModuleText.numbered;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.reachline.tools.generate.line.Argument.Delay;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;
import org.reachline.tools.generate.line.ModuleText;
import org.reachline.tools.generate.line.Operation;

/** A conveyor loop of stop gates. A pallet's tag holds its product, and how many of its two processes it has had. */
final class PalletLoop {
    private static final int PROCESSES = 3;
    private static final int VISITS = 2;
    private static final String BARE = "bare";

    /** A station's work, which turns one tag into another. */
    private record Work(String before, String after) {}

    private PalletLoop() {}

    static Line design(LineBuilder line, int pallets, int pace) {
        int products = pallets < 5 ? 2 : 3;
        Map<String, List<Work>> stations = stations(line, products);
        List<String> tags = stations.values().stream()
                .flatMap(List::stream)
                .map(Work::before)
                .distinct()
                .sorted()
                .toList();
        stations.forEach((station, work) -> line.define(station, gate(tags, work)));
        line.define("Gate", gate(tags, List.of()));
        List<String> layout = new ArrayList<>(stations.keySet());
        for (int pallet = 0; pallet < pallets; pallet++) {
            layout.add(Math.min(2 * pallet + 1, layout.size()), "Gate");
        }
        for (int index = 0; index < layout.size(); index++) {
            String gate = "g" + index;
            String ahead = "g" + (index + 1) % layout.size();
            Delay travel = line.delay(pace / 3.0);
            if (stations.containsKey(layout.get(index))) {
                line.add(gate, layout.get(index), travel, line.window(pace));
            } else {
                line.add(gate, "Gate", travel);
            }
            line.connect(ahead + ".clear", gate + ".ahead");
            tags.forEach(tag -> line.connect(gate + ".out_" + tag, ahead + ".in_" + tag));
        }
        line.require("pallets_kept", numbered("g%s.vacant", layout.size(), " + ") + " == " + stations.size());
        line.require("mixed", numbered("g%s.p0s2", layout.size(), " + ") + " < " + pallets);
        return line.build(new Operation(Optional.empty(), "g0.arrived", "g2", "vacant"));
    }

    /** Gives each product its own route through two of the processes. The loader comes first. */
    private static Map<String, List<Work>> stations(LineBuilder line, int products) {
        List<Integer> processes = IntStream.range(0, PROCESSES).boxed().toList();
        List<List<Integer>> routes = line.shuffled(Lists.cartesianProduct(processes, processes).stream()
                .filter(route -> !route.getFirst().equals(route.getLast()))
                .toList());
        Map<String, List<Work>> stations = new TreeMap<>();
        for (int product = 0; product < products; product++) {
            String stage = "p" + product + "s";
            stations.computeIfAbsent("Loader", _ -> new ArrayList<>())
                    .addAll(List.of(new Work(BARE, stage + 0), new Work(stage + VISITS, BARE)));
            for (int visit = 0; visit < VISITS; visit++) {
                stations.computeIfAbsent("Process" + routes.get(product).get(visit), _ -> new ArrayList<>())
                        .add(new Work(stage + visit, stage + (visit + 1)));
            }
        }
        return stations;
    }

    /** A plain gate starts with a bare pallet, and a station starts vacant. */
    private static ModuleText gate(List<String> tags, List<Work> work) {
        boolean plain = work.isEmpty();
        ModuleText gate = plain ? new ModuleText("travel") : new ModuleText("travel", "lo", "hi");
        gate.declare(
                """
                input condition ahead
                input event %s
                output condition clear = vacant
                place vacant = %s, moving, leaving = %3$s, bare = %3$s, %4$s
                transition arrive : moving[travel, inf] -> %5$s""",
                joined("in_%s", tags, ", "),
                plain ? 0 : 1,
                plain ? 1 : 0,
                String.join(", ", tags.subList(1, tags.size())),
                plain ? "leaving" : "arrived");
        for (String tag : tags) {
            gate.declare("""
                    output event out_%1$s = send_%1$s
                    transition get_%1$s : vacant -> moving + %1$s on in_%1$s
                    transition send_%1$s : leaving + %1$s -> vacant when ahead""", tag);
        }
        for (Work step : work) {
            gate.declare("transition do_%1$s_%2$s : arrived + %1$s -> working + %2$s", step.before(), step.after());
        }
        if (!plain) {
            gate.declare(
                    """
                    place arrived, working
                    transition skip : arrived -> leaving when %s
                    transition finish : working[lo, hi] -> leaving""",
                    joined("not %s", work.stream().map(Work::before).distinct().toList(), " and "));
        }
        return gate;
    }
}
