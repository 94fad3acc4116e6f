package org.reachline.model.ordering;

/** The entries of a matrix's row that are not zero. */
public record SparseRow(int[] columns, long[] values) {}
