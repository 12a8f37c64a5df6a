package blockio

import (
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const blocksPerFile = 100

// writeFiles returns files in which each block has its own number, counted across the files.
func writeFiles(t *testing.T, fileSystem vfs.FS, directory string, count int) []*File {
	files := make([]*File, count)
	for number := range files {
		files[number] = &File{Path: fileSystem.PathJoin(directory, fmt.Sprint(number))}
		writer, err := CreateFile(fileSystem, files[number].Path)
		require.NoError(t, err)
		for block := range blocksPerFile {
			require.NoError(t, writer.WriteBlocks(makeBlock(Key(number*blocksPerFile+block))))
		}
		require.NoError(t, writer.Finish())
	}
	return files
}

func TestReadBatchReportsEachResult(t *testing.T) {
	for _, kind := range []string{"memory", "disk", "tmpfs"} {
		t.Run(kind, func(t *testing.T) {
			fileSystem, directory := vfs.Default, t.TempDir()
			switch kind {
			case "memory":
				fileSystem, directory = vfs.NewMem(), ""
			case "tmpfs":
				var err error
				if directory, err = os.MkdirTemp("/dev/shm", "blockio"); err != nil {
					t.Skip("no tmpfs: ", err)
				}
				defer os.RemoveAll(directory)
			}
			files, disk := writeFiles(t, fileSystem, directory, 5), NewDisk(fileSystem, 3)
			defer disk.Close()
			reads, blocks := make([]Read, 2*queueDepth+1), rand.Perm(len(files)*blocksPerFile)
			for index := range reads {
				reads[index] = Read{File: files[blocks[index]/blocksPerFile], Offset: int64(blocks[index]%blocksPerFile) * BlockBytes, Data: allocateAligned(BlockBytes)}
			}
			reads[0].File = &File{Path: fileSystem.PathJoin(directory, "missing")}
			reads[1].Offset = (blocksPerFile + 1) * BlockBytes
			reads[2].Offset, reads[2].Data = (blocksPerFile-1)*BlockBytes, allocateAligned(2*BlockBytes)
			disk.ReadBatch(reads)
			require.ErrorIs(t, reads[0].Err, fs.ErrNotExist)
			require.ErrorIs(t, reads[1].Err, io.ErrUnexpectedEOF)
			require.ErrorIs(t, reads[2].Err, io.ErrUnexpectedEOF)
			for index := 3; index < len(reads); index++ {
				require.NoError(t, reads[index].Err)
				require.Equal(t, makeBlock(Key(blocks[index])), reads[index].Data)
			}
			require.Equal(t, 3, disk.GetStatistics().OpenFileCount)
			if context := acquireContext(); context != nil {
				context.release()
				require.Equal(t, kind != "memory", reads[3].isComplete, "whether the read was asynchronous")
			}
		})
	}
}

func TestDiskYieldsDescriptorsToTheProcess(t *testing.T) {
	const descriptorLimit = 64
	files := writeFiles(t, vfs.Default, t.TempDir(), descriptorLimit)
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorLimit, Max: original.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	disk := NewDisk(vfs.Default, 1000)
	defer disk.Close()
	readFile := func(file *File) error {
		reads := []Read{{File: file, Data: allocateAligned(BlockBytes)}}
		disk.ReadBatch(reads)
		return reads[0].Err
	}
	for _, file := range files {
		require.NoError(t, readFile(file))
	}
	require.Equal(t, descriptorLimit/2, disk.GetStatistics().OpenFileCount)

	for other, err := os.Open(os.DevNull); err == nil; other, err = os.Open(os.DevNull) {
		defer other.Close()
	}
	require.ErrorIs(t, readFile(files[0]), syscall.EMFILE)
	require.NoError(t, readFile(files[0]))
}
