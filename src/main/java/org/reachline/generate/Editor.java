package org.reachline.generate;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.reachline.generate.plant.Delay;
import org.reachline.generate.plant.Equipment;
import org.reachline.generate.plant.Line;
import org.reachline.generate.plant.Option;
import org.reachline.generate.plant.Plant;
import org.reachline.generate.plant.Stage;
import org.reachline.generate.text.ModuleText;

/** Draws edits. A few modules are under heavy development and get most of them. */
final class Editor {
    /** Words of the module templates that no other file refers to, each followed by its new spelling. */
    private static final List<List<String>> SYNONYMS = List.of(
            List.of("working", "processing"),
            List.of("moving", "travelling"),
            List.of("load", "accept_part"),
            List.of("unload", "hand_over"),
            List.of("finish", "complete"));

    private final Random random;
    private final List<String> modulesByPopularity;

    Editor(Plant yesterday, Random random) {
        this.random = random;
        modulesByPopularity = Draws.shuffled(yesterday.usedModules(), random).stream()
                .map(Equipment::name)
                .toList();
    }

    /** Returns an edit of the given kind, or nothing if the subject that was drawn has no room for one. */
    Optional<Edit> draw(EditKind kind, Plant plant) {
        Equipment module = plant.library().get(Draws.favouringFirst(modulesByPopularity, random));
        Line line = Draws.any(plant.lines(), random);
        boolean editsLine = random.nextInt(4) == 0;
        return switch (kind) {
            case TIMING -> editsLine ? changeCycle(plant, line) : changeTimers(plant, module);
            case NEW_TRANSITION -> add(kind, plant, module, random.nextBoolean() ? Option.SHORTCUT : Option.RECOVERY);
            case REWIRING -> module.has(Option.GAUGE) ? add(kind, plant, module, Option.REWIRED) : swap(plant, line);
            case RENAME -> editsLine ? renameStation(plant, line) : renameWord(plant, module);
            case MISTAKE -> add(kind, plant, module, Option.MISTAKE);
            case REVERT -> Optional.empty();
        };
    }

    private Optional<Edit> changeTimers(Plant plant, Equipment module) {
        Equipment changed = module;
        List<String> changes = new ArrayList<>();
        for (Delay delay : Delay.values()) {
            Equipment next = changed.with(delay, module.pace().drawTimer(random));
            if (random.nextBoolean() && differ(changed, next)) {
                changes.add(Ascii.toLowerCase(delay.name()) + " time "
                        + next.timer(delay).interval());
                changed = next;
            }
        }
        return changes.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        new Edit(EditKind.TIMING, module.name(), String.join(", ", changes), plant.with(changed)));
    }

    private Optional<Edit> add(EditKind kind, Plant plant, Equipment module, Option option) {
        Equipment changed = module.toggle(option);
        if (module.has(option) || !differ(module, changed)) {
            return Optional.empty();
        }
        String description = switch (option) {
            case SHORTCUT -> "add a shortcut";
            case RECOVERY -> "add a fault and its recovery";
            case GAUGE -> "add a gauge";
            case REWIRED -> "run the gauge on the first pass only";
            case MISTAKE -> "add a case with no way out";
        };
        return Optional.of(new Edit(kind, module.name(), description, plant.with(changed)));
    }

    private Optional<Edit> changeCycle(Plant plant, Line line) {
        Stage station = anyStation(plant, line);
        Stage changed = station.withSetting(line.pace().drawCycle(random));
        if (changed.equals(station)) {
            return Optional.empty();
        }
        List<Stage> route = new ArrayList<>(line.route());
        route.set(route.indexOf(station), changed);
        String description = "cycle time of " + station.instance() + " " + changed.setting();
        return Optional.of(new Edit(EditKind.TIMING, line.name(), description, plant.with(line.withRoute(route))));
    }

    private Optional<Edit> swap(Plant plant, Line line) {
        Stage one = anyStation(plant, line);
        Stage other = anyStation(plant, line);
        if (one.equals(other)) {
            return Optional.empty();
        }
        List<Stage> route = new ArrayList<>(line.route());
        Collections.swap(route, route.indexOf(one), route.indexOf(other));
        String description = "swap " + one.instance() + " and " + other.instance();
        return Optional.of(new Edit(EditKind.REWIRING, line.name(), description, plant.with(line.withRoute(route))));
    }

    private Optional<Edit> renameStation(Plant plant, Line line) {
        String instance = anyStation(plant, line).instance();
        return rename(plant, new Plant.Rename(line.name(), instance, "op_" + instance));
    }

    private Optional<Edit> renameWord(Plant plant, Equipment module) {
        List<String> words = Draws.any(SYNONYMS, random);
        return ModuleText.of(module).contains(" " + words.getFirst() + " ")
                ? rename(plant, new Plant.Rename(module.name(), words.getFirst(), words.getLast()))
                : Optional.empty();
    }

    private static Optional<Edit> rename(Plant plant, Plant.Rename rename) {
        String description = "rename " + rename.from() + " to " + rename.to();
        return plant.renames().contains(rename)
                ? Optional.empty()
                : Optional.of(new Edit(EditKind.RENAME, rename.subject(), description, plant.with(rename)));
    }

    private Stage anyStation(Plant plant, Line line) {
        return Draws.any(plant.library().stationsOn(line.route()), random);
    }

    private static boolean differ(Equipment one, Equipment other) {
        return !ModuleText.of(one).equals(ModuleText.of(other));
    }
}
