package org.reachline.explore.forward;

import com.github.luben.zstd.Zstd;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;
import org.reachline.states.clocks.SetReader;
import org.reachline.states.clocks.SetWriter;
import org.reachline.states.symbolic.ClockLayouts;
import org.reachline.states.symbolic.LabelledSets;

/** A log of markings, each with a set, in files that any tables can read. Closing it deletes them. One thread uses it. */
final class LayerFiles implements AutoCloseable {
    private final SpillFiles files;
    private final int words;
    private final long fileBytes;
    private int size;

    /** The marking has all its words, and the set is interned. */
    record Entry(int[] marking, int set) {}

    LayerFiles(SpillFiles files, int words, long fileBytes) {
        this.files = files;
        this.words = words;
        this.fileBytes = fileBytes;
    }

    /** Returns the number of files. */
    int size() {
        return size;
    }

    /** Adds a file with as many of some entries as fill it, unless there are none. */
    void add(LabelledSets sets, Iterator<Entry> entries) {
        NumberWriter out = new NumberWriter();
        SetWriter writer = sets.diagrams().newWriter();
        while (out.length() < fileBytes && entries.hasNext()) {
            Entry entry = entries.next();
            Arrays.stream(entry.marking()).forEach(out::writeWord);
            writer.writeLabelled(
                    entry.set(),
                    out,
                    layout -> ClockLayouts.write(sets.layouts().get(layout), out));
        }
        if (out.length() > 0) {
            files.write(size++, Zstd.compress(out.toBytes(), 1));
        }
    }

    /** Returns a new list of a file's entries with some markings. Their sets last until the next collection. */
    List<Entry> read(LabelledSets sets, int file, Predicate<int[]> wanted) {
        NumberReader in = new NumberReader(Zstd.decompress(files.read(file)));
        SetReader reader = sets.diagrams().newReader();
        List<Entry> entries = new ArrayList<>();
        int[] marking = new int[words];
        while (!in.atEnd()) {
            Arrays.setAll(marking, _ -> in.readWord());
            int set = reader.readLabelled(in, () -> sets.layouts().read(in).id);
            if (wanted.test(marking)) {
                entries.add(new Entry(marking.clone(), sets.diagrams().intern(set)));
            }
        }
        return entries;
    }

    @Override
    public void close() {
        IntStream.range(0, size).forEach(files::delete);
        size = 0;
    }
}
