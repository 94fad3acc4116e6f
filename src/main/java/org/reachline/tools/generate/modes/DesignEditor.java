package org.reachline.tools.generate.modes;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.reachline.tools.generate.line.Argument.Window;
import org.reachline.tools.generate.line.Draws;
import org.reachline.tools.generate.line.Requirement;
import org.reachline.tools.generate.modes.LineDesign.Rewrite;
import org.reachline.tools.generate.night.EditKind;

/** Makes one edit to a design, staying near yesterday's. The options that it names are those of the templates. */
record DesignEditor(LineDesign design, LineDesign base, Random random) {
    private static final List<String> LIBRARY_OPTIONS = List.of(
            "late_jam",
            "rework",
            "load_needs_room",
            "skip_needs_room",
            "pass_when_stopped",
            "tagged_pass_when_stopped",
            "belt_stopper",
            "pull_feeding",
            "slow_scrap",
            "door_interlock",
            "order_ends_when_stopped",
            "alarm_invariant");
    private static final List<String> SHARED_OPTIONS =
            List.of("maintain_when_worn", "maintain_from_off", "no_homing_after_maintenance");
    private static final List<String> PRODUCT_OPTIONS = List.of(
            "slow",
            "bypass",
            "unholding",
            "feeds_while_starting",
            "feeds_while_holding",
            "feeds_while_suspended",
            "feeds_during_tool_change",
            "slow_only_when_worn",
            "bypass_when_drained",
            "start_needs_electrode",
            "door_invariant");
    private static final List<String> LIBRARY_MISTAKES =
            List.of("short_watchdog", "tagged_not_released", "tag_stays", "door_ignores_order");
    private static final List<String> PRODUCT_MISTAKES = List.of(
            "no_service",
            "no_renewal",
            "resume_optional",
            "suspension_optional",
            "order_lost",
            "wear_lost",
            "tool_change_unguarded",
            "belt_unwired");
    private static final List<String> RENAMED = List.of(
            "Machine",
            "Controller",
            "Conveyor",
            "Task",
            "Feeder",
            "weld",
            "stack",
            "feed",
            "door",
            "electrode",
            "watching",
            "handover",
            "jammed",
            "ajar",
            "Changeover",
            "Homing",
            "presented");
    private static final List<Rewrite> TYPING_ERRORS = List.of(
            new Rewrite("working\\[shortest", "workng[shortest"),
            new Rewrite("alarm -> repairing", "alarm > repairing"),
            new Rewrite(" : Door", " : Dor"),
            new Rewrite(", magazine", " magazine"),
            new Rewrite("magazine\\.use", "magazine.used"));
    private static final int MOST_DELETED_PROPERTIES = 5;

    /** Returns what was done, or nothing if the edit that was drawn does not suit this design. */
    Optional<String> make(EditKind kind) {
        return switch (kind) {
            case TIMING -> random.nextBoolean() ? retimeProduct() : retimeLine();
            case LOGIC -> changeLogic();
            case REQUIREMENT -> changeRequirement();
            case RENAME -> rename(Draws.any(RENAMED, random));
            case COMMENT ->
                rewrite(new Rewrite("\\A", "# Reviewed, ticket " + random.nextInt(10_000) + ".\n"), "adds a comment");
            case MISTAKE ->
                toggle(
                        random.nextDouble() < 0.3
                                ? Draws.any(LIBRARY_MISTAKES, random)
                                : ofAnyProduct(PRODUCT_MISTAKES));
            case EXTENSION -> enlarge(Draws.any(List.of("audit_every", "electrode_life", "magazine_size"), random));
            case TYPING_ERROR -> rewrite(Draws.any(TYPING_ERRORS, random), "mistypes a word");
            case NEW_TRANSITION, REWIRING, REVERT -> Optional.empty();
        };
    }

    private Optional<String> retimeProduct() {
        return retime(design.windows.keySet().stream()
                .filter(name -> design.products.stream().anyMatch(name::startsWith))
                .toList());
    }

    private Optional<String> retimeLine() {
        if (random.nextDouble() < 0.15) {
            String name = Draws.any(List.of("watchdog_margin", "derating"), random);
            return set(name, base.number(name) + (design.number(name) == base.number(name) ? 1 : 0));
        }
        List<String> inProduction = new ArrayList<>(design.belts());
        inProduction.addAll(List.of("repair", "door", "refill", "outfeed", "tool_change"));
        return retime(
                random.nextDouble() < 0.8 ? inProduction : List.of("warm_up", "homing", "changeover", "maintenance"));
    }

    /** Moves one or both ends of a window by one unit. */
    private Optional<String> retime(List<String> names) {
        String name = Draws.any(names, random);
        Window old = design.window(name);
        int step = random.nextBoolean() ? 1 : -1;
        Window moved = Draws.any(
                List.of(
                        old.later(step),
                        new Window(old.fastest() + step, old.slowest()),
                        new Window(old.fastest(), old.slowest() + step)),
                random);
        int earlier = base.window(name).fastest() - moved.fastest();
        int later = moved.slowest() - base.window(name).slowest();
        if (moved.fastest() < 1
                || moved.fastest() > moved.slowest()
                || Math.abs(earlier) > 2
                || later < -2
                || later > 1) {
            return Optional.empty();
        }
        design.windows.put(name, moved);
        return Optional.of("changes %s from [%s] to [%s]".formatted(name, old.text(), moved.text()));
    }

    private Optional<String> changeLogic() {
        if (random.nextBoolean()) {
            return toggle(ofAnyProduct(PRODUCT_OPTIONS));
        }
        String option = Draws.any(random.nextDouble() < 0.84 ? LIBRARY_OPTIONS : SHARED_OPTIONS, random);
        return base.options.contains(option) ? Optional.empty() : toggle(option);
    }

    private Optional<String> changeRequirement() {
        List<Requirement> all = design.requirements;
        int action = random.nextInt(5);
        if (action < 2) {
            Requirement added = Draws.any(new ModeRequirements(design).proposed(), random);
            if (all.stream().anyMatch(old -> old.name().equals(added.name()))) {
                return Optional.empty();
            }
            all.add(added);
            return Optional.of("adds " + added.text());
        }
        int index = random.nextInt(all.size());
        if (action == 2) {
            return all.size() > base.requirements.size() - MOST_DELETED_PROPERTIES
                    ? Optional.of("deletes " + all.remove(index).name())
                    : Optional.empty();
        }
        Requirement moved = all.get(index).withOtherBound(random);
        return all.set(index, moved).equals(moved) ? Optional.empty() : Optional.of("changes a bound: " + moved.text());
    }

    private Optional<String> rename(String name) {
        Rewrite rename = new Rewrite("\\b" + name + "\\b", name + "2");
        return design.rewrites.contains(rename) ? Optional.empty() : rewrite(rename, "renames " + name);
    }

    /** It comes before all earlier ones, since it speaks of the templates' own words. */
    private Optional<String> rewrite(Rewrite rewrite, String description) {
        design.rewrites.addFirst(rewrite);
        return Optional.of(description);
    }

    private Optional<String> enlarge(String name) {
        return set(name, design.numbers.getOrDefault(name, 1) * (3 + random.nextInt(6)));
    }

    private Optional<String> set(String name, int value) {
        design.numbers.put(name, value);
        return Optional.of("sets " + name + " to " + value);
    }

    private String ofAnyProduct(List<String> options) {
        return Draws.any(design.products, random) + "." + Draws.any(options, random);
    }

    private Optional<String> toggle(String option) {
        if (design.options.remove(option)) {
            return Optional.of("turns off " + option);
        }
        design.options.add(option);
        return Optional.of("turns on " + option);
    }
}
