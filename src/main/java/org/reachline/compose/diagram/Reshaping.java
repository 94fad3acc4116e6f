package org.reachline.compose.diagram;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.function.IntUnaryOperator;

/** Maps vectors to vectors of another shape: it drops some levels, translates the others and fills new ones with 0. */
public final class Reshaping {
    private final Forest forest;
    private final List<Carried> carried;
    private final int targetLength;
    private final int forward;
    private final int backward;

    /** A level that survives, with the translation of its values. */
    public record Carried(int source, int target, IntUnaryOperator translation) {}

    /** The carried levels must ascend on both sides. */
    public Reshaping(Forest forest, List<Carried> carried, int targetLength) {
        for (int index = 1; index < carried.size(); index++) {
            Carried before = carried.get(index - 1);
            Carried level = carried.get(index);
            checkArgument(before.source() < level.source() && before.target() < level.target(), "levels change order");
        }
        this.forest = forest;
        this.carried = List.copyOf(carried);
        this.targetLength = targetLength;
        forward = forest.cache.newOperations(1);
        backward = forest.cache.newOperations(1);
    }

    public int image(int set) {
        return set == Forest.EMPTY ? set : pad(image(set, 0, 0), 0);
    }

    public int[] image(int[] vector) {
        int[] image = new int[targetLength];
        carried.forEach(level -> image[level.target()] = level.translation().applyAsInt(vector[level.source()]));
        return image;
    }

    /** Returns the vectors of a set that are mapped to any of the targets. */
    public int sources(int set, int targets) {
        return sources(set, 0, 0, unpad(targets, 0));
    }

    /** Returns the image below the new levels that precede carried level number {@code index}. */
    private int image(int set, int level, int index) {
        if (index == carried.size()) {
            return Forest.UNIT;
        }
        int result = forest.cache.get(forward, set);
        if (result != ResultCache.MISSING) {
            return result;
        }
        Nodes nodes = forest.nodes;
        forest.meter.spend(nodes.width(set));
        Carried next = carried.get(index);
        if (level < next.source()) {
            int rest = Forest.EMPTY;
            for (int edge = 0, width = nodes.width(set); edge < width; edge++) {
                rest = forest.union(rest, nodes.child(set, edge));
            }
            result = image(rest, level + 1, index);
        } else {
            NodeBuilder builder = forest.open();
            for (int edge = 0, width = nodes.width(set); edge < width; edge++) {
                int rest = pad(image(nodes.child(set, edge), level + 1, index + 1), index + 1);
                builder.add(next.translation().applyAsInt(nodes.value(set, edge)), rest);
            }
            result = forest.finish(builder);
        }
        return forest.cache.put(forward, set, result);
    }

    private int sources(int set, int level, int index, int targets) {
        if (set == Forest.EMPTY || targets == Forest.EMPTY) {
            return Forest.EMPTY;
        }
        if (index == carried.size()) {
            return set;
        }
        int known = forest.cache.get(backward, set, targets);
        if (known != ResultCache.MISSING) {
            return known;
        }
        Nodes nodes = forest.nodes;
        forest.meter.spend(nodes.width(set));
        Carried next = carried.get(index);
        NodeBuilder result = forest.open();
        for (int edge = 0, width = nodes.width(set); edge < width; edge++) {
            int value = nodes.value(set, edge);
            if (level < next.source()) {
                result.add(value, sources(nodes.child(set, edge), level + 1, index, targets));
            } else {
                int rest = unpad(nodes.childAt(targets, next.translation().applyAsInt(value)), index + 1);
                result.add(value, sources(nodes.child(set, edge), level + 1, index + 1, rest));
            }
        }
        return forest.cache.put(backward, set, targets, forest.finish(result));
    }

    private int pad(int set, int index) {
        int padded = set;
        for (int left = newLevelsBefore(index); left > 0; left--) {
            padded = forest.nodes.make(0, padded);
        }
        return padded;
    }

    private int unpad(int set, int index) {
        int rest = set;
        for (int left = newLevelsBefore(index); left > 0; left--) {
            rest = forest.nodes.childAt(rest, 0);
        }
        return rest;
    }

    private int newLevelsBefore(int index) {
        int from = index == 0 ? 0 : carried.get(index - 1).target() + 1;
        return (index == carried.size() ? targetLength : carried.get(index).target()) - from;
    }
}
