package org.reachline.check.report;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Model;

/**
 * Draws a trace as SVG: a row for the configuration and for each place that changes, with a bar for as long as it is marked.
 * It begins shortly before their first change. Show it each step of a playback, in order. Not thread-safe.
 */
public final class TimingChart implements Consumer<Step> {
    private static final int MOST_ROWS = 400;
    private static final int PLOT_WIDTH = 1_200;
    private static final int ROW_HEIGHT = 18;
    private static final int MARGIN = 12;
    private static final int TOP = 3 * ROW_HEIGHT;
    private static final int MOST_TICKS = 10;
    private static final double CHARACTER_WIDTH = 7.3;

    /** A bar that takes no time is still seen. Of the bars that begin within this width, one is drawn, which bounds the file. */
    private static final double NARROWEST = 1;

    private final Model model;
    private final InstanceFilter filter;
    private final List<Level> configurations = new ArrayList<>();

    /** For each place that was ever marked, the moments at which its tokens changed. */
    private final ListMultimap<String, Level> places =
            MultimapBuilder.treeKeys().arrayListValues().build();

    /** The times at which the chart begins and ends. */
    private long start;

    private long end;

    /** From this step on, a row has a bar with this text, or none if the text is null. */
    private record Level(int step, long time, @Nullable String text) {}

    public TimingChart(Model model, InstanceFilter filter) {
        this.model = model;
        this.filter = filter;
    }

    @Override
    public void accept(Step step) {
        end = step.time();
        if (step.entry() == null || step.entry().fire() == null) {
            configurations.add(new Level(
                    step.number(),
                    end,
                    model.configurations().get(step.after().configuration()).name()));
        }
        for (Step.Change change : step.changes(model)) {
            if (filter.test(change.place())) {
                places.put(
                        change.place(),
                        new Level(
                                step.number(),
                                end,
                                change.after() == 0
                                        ? null
                                        : change.after() == 1 ? "" : Integer.toString(change.after())));
            }
        }
    }

    public String toSvg(String title) {
        List<String> changing = places.keySet().stream()
                .filter(place -> places.get(place).getLast().step() > 0)
                .toList();
        List<String> rows = changing.stream().limit(MOST_ROWS).toList();
        long firstChange = rows.stream()
                .flatMap(row -> places.get(row).stream())
                .filter(level -> level.step() > 0)
                .mapToLong(Level::time)
                .min()
                .orElse(0);
        start = Math.max(0, firstChange - Math.max(1, (end - firstChange) / MOST_TICKS));
        String heading = title
                + (rows.size() < changing.size()
                        ? " (%s of %s places; choose others with --instance)".formatted(rows.size(), changing.size())
                        : "");
        double left = 2 * MARGIN
                + CHARACTER_WIDTH * rows.stream().mapToInt(String::length).max().orElse(0);
        int bottom = TOP + ROW_HEIGHT * (rows.size() + 1);
        StringBuilder svg = new StringBuilder(format(
                "<svg xmlns=\"http://www.w3.org/2000/svg\" class=\"timing-chart\" width=\"%.0f\" height=\"%d\" font-family=\"monospace\" font-size=\"12\">\n",
                left + PLOT_WIDTH + 4 * MARGIN, bottom + MARGIN));
        svg.append("<rect width=\"100%\" height=\"100%\" fill=\"white\"/>\n")
                .append(text(MARGIN, ROW_HEIGHT, "start", heading));
        for (long gap = tickGap(), tick = Math.ceilDiv(start, gap) * gap; tick <= end; tick += gap) {
            double x = left + offset(tick);
            svg.append(format("<path d=\"M%.1f %dV%d\" stroke=\"#ccc\"/>", x, TOP - 4, bottom))
                    .append(text(x, TOP - 8, "middle", Wording.time(tick, model.unit())));
        }
        addBars(configurations, left, TOP, "#f3dfae", svg);
        for (int row = 0; row < rows.size(); row++) {
            int top = TOP + ROW_HEIGHT * (row + 1);
            svg.append(text(MARGIN, top + ROW_HEIGHT - 5, "start", rows.get(row)));
            svg.append(
                    format("<path d=\"M%d %dH%.0f\" stroke=\"#eee\"/>", MARGIN, top + ROW_HEIGHT, left + PLOT_WIDTH));
            addBars(places.get(rows.get(row)), left, top, "#7fb0dc", svg);
        }
        return svg.append("</svg>\n").toString();
    }

    private void addBars(List<Level> levels, double left, int top, String colour, StringBuilder svg) {
        double drawnTo = 0;
        for (int index = 0; index < levels.size(); index++) {
            Level level = levels.get(index);
            long until = index + 1 < levels.size() ? levels.get(index + 1).time() : end;
            double x = offset(level.time());
            if (level.text() == null || until < start || offset(until) < drawnTo) {
                continue;
            }
            double width = Math.max(NARROWEST, offset(until) - x);
            drawnTo = x + width;
            svg.append(format(
                    "<rect x=\"%.1f\" y=\"%d\" width=\"%.1f\" height=\"%d\" fill=\"%s\" stroke=\"#456\" stroke-width=\"0.5\"><title>%s to %s, from step %d</title></rect>\n",
                    left + x,
                    top + 2,
                    width,
                    ROW_HEIGHT - 4,
                    colour,
                    model.time(level.time()),
                    model.time(until),
                    level.step()));
            if (!level.text().isEmpty()
                    && width > CHARACTER_WIDTH * level.text().length()) {
                svg.append(text(left + x + width / 2, top + ROW_HEIGHT - 5, "middle", level.text()));
            }
        }
    }

    private double offset(long time) {
        return (double) Math.max(0, time - start) * PLOT_WIDTH / Math.max(1, end - start);
    }

    /** Returns 1, 2 or 5 times a power of ten. */
    private long tickGap() {
        return LongStream.iterate(1, power -> power * 10)
                .flatMap(power -> LongStream.of(power, 2 * power, 5 * power))
                .filter(gap -> (end - start) / gap <= MOST_TICKS)
                .findFirst()
                .orElseThrow();
    }

    private static String text(double x, int y, String anchor, String text) {
        return format(
                "<text x=\"%.1f\" y=\"%d\" text-anchor=\"%s\">%s</text>\n",
                x, y, anchor, XmlEscapers.xmlContentEscaper().escape(Printable.line(text)));
    }

    @FormatMethod
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
