//go:build ignore
// Five processes write a group and a slot, and sync them, in several ways. It prints the waits in microseconds.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static long now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1000000+t.tv_nsec/1000;}
static int cmp(const void*a,const void*b){return *(long*)a-*(long*)b;}
long w[1<<18];
int main(){const char*names[]={"buffered","buffered, one range","direct, one range","direct, both at once"};
for(int g=16384;g<=65536;g*=4)for(int m=0;m<4;m++){for(int p=0;p<5;p++)if(!fork()){
 char n[9],*b=aligned_alloc(4096,1<<20);memset(b,1,1<<20);sprintf(n,"sy%d",p);
 int f=open(n,O_RDWR|O_CREAT,0600);unlink(n);for(int i=0;i<33;i++)write(f,b,1<<20);fsync(f);
 if(m>1){posix_fadvise(f,0,0,POSIX_FADV_DONTNEED);fcntl(f,F_SETFL,O_DIRECT);}
 aio_context_t c=0;syscall(SYS_io_setup,4,&c);usleep(300000);int k=0;long cpu=clock();
 for(long e=now()+1000000,t;(t=now())<e;w[k++]=now()-t){long at=(long)k*g%(32<<20),s=(32<<20)+k%2*12288;
  if(m==3){struct iocb x={.aio_fildes=f,.aio_lio_opcode=1,.aio_buf=(long)b,.aio_nbytes=g,.aio_offset=at},y=x,*v[]={&x,&y};y.aio_nbytes=12288;y.aio_offset=s;struct io_event ev[2];
   syscall(SYS_io_submit,c,2,v);syscall(SYS_io_getevents,c,2,2,ev,0);}
  else{if(!m)pwrite(f,b,12288,s);pwrite(f,b,g,at);}
  fdatasync(f);}
 qsort(w,k,8,cmp);if(!p)printf("%dK %s: %ld/%ld/%ld cpu %ld\n",g>>10,names[m],w[k/2],w[k*99/100],w[k*999/1000],(clock()-cpu)/k);exit(0);}
 while(wait(0)>0);}}
