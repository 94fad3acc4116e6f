package org.reachline.catalog.disk;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.reachline.catalog.protocol.Position;

/** A table's keys at one position, and where their values are. It can be stored once all values are in files. */
record TableIndex(Position position, long changedAtMillis, SortedMap<String, Value> entries) {
    /** Reads the start of a snapshot, which is the same in all versions. */
    static TableIndex readHeader(DataInputStream input) throws IOException {
        return new TableIndex(new Position(input.readLong(), input.readLong()), input.readLong(), new TreeMap<>());
    }

    static TableIndex readFrom(DataInputStream input) throws IOException {
        TableIndex index = readHeader(input);
        for (int left = input.readInt(); left > 0; left--) {
            index.entries.put(
                    input.readUTF(),
                    new Value.InFile(input.readLong(), input.readInt(), input.readInt(), input.readInt()));
        }
        return index;
    }

    void writeTo(DataOutputStream output) throws IOException {
        output.writeLong(position.term());
        output.writeLong(position.index());
        output.writeLong(changedAtMillis);
        output.writeInt(entries.size());
        for (Map.Entry<String, Value> entry : entries.entrySet()) {
            Value.InFile place = (Value.InFile) entry.getValue();
            output.writeUTF(entry.getKey());
            output.writeLong(place.file());
            output.writeInt(place.offset());
            output.writeInt(place.length());
            output.writeInt(place.checksum());
        }
    }

    /** Returns the bytes in use in each file. */
    SortedMap<Long, Long> usedBytesByFile() {
        SortedMap<Long, Long> used = new TreeMap<>();
        for (Value value : entries.values()) {
            if (value instanceof Value.InFile place) {
                used.merge(place.file(), (long) place.length(), Long::sum);
            }
        }
        return used;
    }

    /** Returns the emptiest of the files that are under half full, as many as fit into one. */
    Set<Long> sparseFiles() {
        Set<Long> sparse = new HashSet<>();
        long total = 0;
        for (Map.Entry<Long, Long> file : usedBytesByFile().entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList()) {
            total += file.getValue();
            if (file.getValue() < ValueFiles.FILE_BYTES / 2 && total <= ValueFiles.FILE_BYTES) {
                sparse.add(file.getKey());
            }
        }
        return sparse;
    }
}
