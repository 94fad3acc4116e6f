package org.reachline.tools.generate.night;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.reachline.tools.generate.line.Draws;

/** Someone who edits one line in their own copy of the model, one revision after another. Not thread-safe. */
final class Engineer {
    private static final double MODULE_SHARE_OF_TIMING = 0.3;
    private static final double SECOND_EDIT_SHARE = 0.3;
    private static final List<EditKind> SECOND_EDITS =
            List.of(EditKind.TIMING, EditKind.NEW_TRANSITION, EditKind.RENAME);

    private final String name;
    private final double mostStates;
    private final Random random;
    private final Deque<Version> history = new ArrayDeque<>();

    private record Version(String folder, WorkingCopy copy) {}

    /** A revision, and the folder that it was edited from. */
    record Submission(String owner, String parent, EditKind kind, Edit edit) {}

    /** No line is extended to more than {@code mostStates}. */
    Engineer(String name, WorkingCopy yesterday, double mostStates, Random random) {
        this.name = name;
        this.mostStates = mostStates;
        this.random = random;
        history.push(new Version(NightManifest.YESTERDAY, yesterday));
    }

    /** Makes the revision for the folder, unless this kind of edit finds nothing to change. */
    Optional<Submission> submit(EditKind kind, String folder) {
        Version parent = history.getFirst();
        Optional<Edit> edit =
                make(kind, parent.copy()).filter(first -> first.result().differsFrom(parent.copy()));
        if (kind != EditKind.REVERT && random.nextDouble() < SECOND_EDIT_SHARE) {
            edit = edit.map(this::withSecondEdit).filter(both -> both.result().differsFrom(parent.copy()));
        }
        if (kind != EditKind.REVERT && kind.isBuiltUpon()) {
            edit.ifPresent(made -> history.push(new Version(folder, made.result())));
        }
        return edit.map(made -> new Submission(name, parent.folder(), kind, made));
    }

    private Edit withSecondEdit(Edit first) {
        return make(Draws.any(SECOND_EDITS, random), first.result())
                .filter(second -> second.result().differsFrom(first.result()))
                .map(second -> new Edit(
                        first.subject(),
                        first.description() + "; in " + second.subject() + ", " + second.description(),
                        second.result()))
                .orElse(first);
    }

    private Optional<Edit> make(EditKind kind, WorkingCopy copy) {
        ModuleEditor modules = new ModuleEditor(copy, random);
        LineEditor line = new LineEditor(copy, random);
        return switch (kind) {
            case TIMING -> random.nextDouble() < MODULE_SHARE_OF_TIMING ? modules.retime() : line.retime();
            case NEW_TRANSITION -> modules.addCheck();
            case REWIRING -> line.rewire();
            case RENAME -> modules.rename();
            case COMMENT -> modules.comment();
            case MISTAKE -> random.nextBoolean() ? modules.forgetGuard() : line.forgetConnection();
            case EXTENSION -> extend(copy.plan().extended());
            case REQUIREMENT -> LineRequirements.edit(copy, random);
            case REVERT -> revert();
            case LOGIC, TYPING_ERROR -> Optional.empty();
        };
    }

    private Optional<Edit> extend(LinePlan plan) {
        return plan.states() > mostStates
                ? Optional.empty()
                : Optional.of(new Edit(plan.name(), "rebuilds the line on a larger scale", WorkingCopy.of(plan)));
    }

    private Optional<Edit> revert() {
        if (history.size() == 1) {
            return Optional.empty();
        }
        history.pop();
        Version earlier = history.getFirst();
        return Optional.of(new Edit(earlier.copy().line().name(), "returns to " + earlier.folder(), earlier.copy()));
    }
}
