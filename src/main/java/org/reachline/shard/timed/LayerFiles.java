package org.reachline.shard.timed;

import com.github.luben.zstd.Zstd;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.clocks.ClockSets;
import org.reachline.clocks.SetReader;
import org.reachline.clocks.SetWriter;
import org.reachline.shard.SpillFiles;
import org.reachline.store.NumberReader;
import org.reachline.store.NumberWriter;

/** A log of markings, each with a set and the number of its layer, in files. Closing it deletes them. One thread uses it. */
final class LayerFiles implements AutoCloseable {
    private final ClockSets diagrams;
    private final SpillFiles files;
    private final int words;
    private final int fileBytes;
    private NumberWriter out = new NumberWriter();
    private SetWriter writer;
    private int fileCount;

    /** The marking has all its words, and the set is interned. */
    record Entry(int layer, int[] marking, int set) {}

    LayerFiles(ClockSets diagrams, SpillFiles files, int words, int fileBytes) {
        this.diagrams = diagrams;
        this.files = files;
        this.words = words;
        this.fileBytes = fileBytes;
        writer = diagrams.newWriter();
    }

    void add(Entry entry) {
        out.write(entry.layer());
        Arrays.stream(entry.marking()).forEach(out::writeWord);
        writer.writeLabelled(entry.set(), out, out::write);
        if (out.length() >= fileBytes) {
            endFile();
        }
    }

    /** It must be called after each collection. Returns the number of files. */
    int endFile() {
        if (out.length() > 0) {
            files.write(fileCount++, Zstd.compress(out.toBytes(), 1));
            out = new NumberWriter();
        }
        writer = diagrams.newWriter();
        return fileCount;
    }

    /** Returns a new list, whose sets last until the next collection. */
    List<Entry> read(int file) {
        NumberReader in = new NumberReader(Zstd.decompress(files.read(file)));
        SetReader reader = diagrams.newReader();
        List<Entry> entries = new ArrayList<>();
        while (!in.atEnd()) {
            int layer = in.readInt();
            int[] marking = new int[words];
            Arrays.setAll(marking, _ -> in.readWord());
            entries.add(new Entry(layer, marking, diagrams.intern(reader.readLabelled(in, in::readInt))));
        }
        return entries;
    }

    @Override
    public void close() {
        IntStream.range(0, fileCount).forEach(files::delete);
        fileCount = 0;
    }
}
