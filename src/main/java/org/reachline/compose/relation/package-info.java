/** Turns a configuration's steps, time, formulas and switches into relations over the levels of its layout. */
package org.reachline.compose.relation;
