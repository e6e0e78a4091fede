"""Rows transposed so that one vector holds a row of each of 32 patients, for compiled scans."""
