package org.reachline.tools.generate.modes;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.tools.generate.line.Argument.Window;
import org.reachline.tools.generate.line.Requirement;

/** One engineer's copy of the line. An edit changes a {@link #copy}. Not thread-safe. */
final class LineDesign {
    private static final List<String> PRODUCTS = List.of("Truck", "Bus", "Car", "Van", "Home");

    final List<String> stations;
    final List<String> products;

    /** A product's are named {@code PRODUCT_takt} and {@code PRODUCT_STATION}. */
    final Map<String, Window> windows = new LinkedHashMap<>();

    final Map<String, Integer> numbers = new LinkedHashMap<>();

    /** Each is {@code NAME}, for the whole line, or {@code PRODUCT.NAME}. */
    final Set<String> options = new HashSet<>();

    final List<Requirement> requirements = new ArrayList<>();

    /** Changes to the finished text, in order. */
    final List<Rewrite> rewrites = new ArrayList<>();

    /** Replaces each match of a regular expression in every file. */
    record Rewrite(String pattern, String replacement) {}

    private LineDesign(List<String> stations, List<String> products) {
        this.stations = stations;
        this.products = products;
    }

    /** Returns yesterday's line, without properties. */
    static LineDesign base(LineScale scale) {
        LineDesign base = new LineDesign(
                scale.stations(), PRODUCTS.subList(0, scale.recipes().size()));
        base.putWindows(List.of("belt", "repair", "door", "refill", "tool_change"), scale.times());
        base.putWindows(List.of("outfeed", "warm_up", "homing", "changeover", "maintenance"), "1-1 2-3 2-4 4-6 5-8");
        Window belt = requireNonNull(base.windows.remove("belt"));
        base.belts().forEach(name -> base.windows.put(name, belt));
        base.options.addAll(scale.options());
        for (int index = 0; index < base.products.size(); index++) {
            String product = base.products.get(index);
            base.putWindows(
                    Stream.concat(Stream.of("takt"), base.stations.stream())
                            .map(unit -> product + "_" + unit)
                            .toList(),
                    scale.recipes().get(index));
            base.options.add(product + (index % 2 == 0 ? ".slow" : ".bypass"));
        }
        base.options.add(PRODUCTS.getFirst() + ".bypass");
        base.numbers.put("watchdog_margin", 1);
        base.numbers.put("derating", 1);
        base.numbers.put("electrode_life", scale.welds());
        base.numbers.put("magazine_size", scale.stacks());
        return base;
    }

    LineDesign copy() {
        LineDesign copy = new LineDesign(stations, products);
        copy.windows.putAll(windows);
        copy.numbers.putAll(numbers);
        copy.options.addAll(options);
        copy.requirements.addAll(requirements);
        copy.rewrites.addAll(rewrites);
        return copy;
    }

    Window window(String name) {
        return requireNonNull(windows.get(name), name);
    }

    int number(String name) {
        return requireNonNull(numbers.get(name), name);
    }

    boolean has(String product, String option) {
        return options.contains(product + "." + option);
    }

    /** Returns the conveyors, each named for the station that it leads to. */
    List<String> belts() {
        return stations.stream().skip(1).map(station -> "to_" + station).toList();
    }

    /** Returns the station that a bypass mode takes out. */
    String optionalStation() {
        return stations.contains("test") ? "test" : "stack";
    }

    /** Returns the formula that one of these stations' controllers is in one of these places. */
    static String anyController(List<String> stations, String... places) {
        return stations.stream()
                .flatMap(station -> Stream.of(places).map(place -> station + ".ctl." + place))
                .collect(Collectors.joining(" or ", "(", ")"));
    }

    /** Takes windows as in {@code 2-3 1-2}. */
    private void putWindows(List<String> names, String times) {
        List<Integer> bounds = Splitter.onPattern("[ -]")
                .splitToStream(times)
                .map(Integer::valueOf)
                .toList();
        for (int index = 0; index < names.size(); index++) {
            windows.put(names.get(index), new Window(bounds.get(2 * index), bounds.get(2 * index + 1)));
        }
    }
}
